"""A standby is added after the last backup. Every host goes down, and the voters are restored.

They use the cluster file that was kept with the backup. A standby is added on a new host, and then the old standby's
host comes back. With --control the backup is taken after the first `member add`."""
import time

from cluster import CONTROL, Cluster, Verdict, main, need, until

OLD_HOST, NEW_HOST = 3, 5


def back_up(c: Cluster) -> str:
    c.must("backup", "--to", c.dir / "backup")
    return c.head()


def scenario() -> Verdict:
    c = Cluster().found()
    c.fill(1, 20)
    kept = "" if CONTROL else back_up(c)
    c.add_standby(OLD_HOST)
    need(c.healthy(), "the standby did not join")
    kept = kept or back_up(c)
    c.fill(1, 20, tag="lost")
    need(c.healthy(), "the standby is not level")
    c.reboot(OLD_HOST)
    c.lose(0, 1, 2)
    c.write_file(c.file, "client", kept)
    c.hand_out_file(0, 1, 2)
    for n in range(3):
        c.must("restore", "--from", c.dir / "backup", "--id", n, "--data", c.data(n), file=c.node_file(n))
    c.start(0, 1, 2, flags=["--accept-loss", "--voters=0,1,2"])
    is_accepted = until(lambda: all("The loss is accepted" in c.log(n) for n in range(3)), 60)
    need(is_accepted and c.healthy(ids=range(3)), "the loss was not accepted")

    new_id = c.must("member", "add", c.address(NEW_HOST))["id"]
    c.hand_out_file(NEW_HOST)
    c.start(NEW_HOST, node_id=new_id)
    time.sleep(2)
    need(c.healthy(), "the new standby did not join")
    c.start(OLD_HOST)
    stops = until(lambda: not c.alive(OLD_HOST), 25)
    old = "stopped" if stops else "had not stopped 25 s after its return"
    return new_id == OLD_HOST or not stops, f"the new standby got the ID {new_id}, and the old node 3 {old}"


main(scenario)
