"""Every host loses power, and one, which was added after the founding, never returns.

The operator vouches for the two disks that are left, as the manual says, and later has a new host with a new address.
Some documented way must give the cluster three voters again. With --control there is no power loss."""
import time

from cluster import CONTROL, Cluster, Verdict, main, need, say, until

DEAD, NEW = 3, 4


def voters(c: Cluster) -> int:
    return sum(node["voter"] and node["role"] in ("leader", "follower") for node in c.status()["nodes"])


def change(c: Cluster, verb: str, n: int) -> bool:
    ran = c.run("member", verb, n, "--timeout=5s")
    say("member", verb, n, "says:", ran.last_words())
    return ran.code == 0


def scenario() -> Verdict:
    c = Cluster().found()
    c.add_standby(DEAD)
    c.must("member", "promote", DEAD)
    c.must("member", "remove", 2)
    need(until(lambda: not c.alive(2), 20), "the removed node did not stop")
    c.hand_out_file(0, 1, DEAD)
    acks = c.fill(1, 100)
    time.sleep(1)
    c.kill(DEAD)
    if not CONTROL:
        c.reboot(0, 1)
        c.start(0, 1, flags=["--trust-disk"])
        need(c.find_leader(30) is not None, "nobody leads after the vouching")
        for n in (0, 1):
            c.stop(n)
            c.start(n)
            need(c.healthy(ids=(0, 1)), "nobody leads after a restart")
    acks += c.fill(2, 100)
    c.add_standby(NEW)
    need(until(lambda: "in good standing" in c.log(NEW), 30), "the standby did not catch up")
    if all([change(c, "promote", NEW), change(c, "remove", DEAD)]):
        return False, "the dead host was replaced"

    # As for a founder, the dead member gets a new address in every cluster file.
    c.stop(0, 1, NEW)
    c.lose(DEAD)
    c.hand_out_file(0, 1, NEW, DEAD, head=c.head().replace(c.address(DEAD), c.address(5)))
    c.start(0, 1, NEW, DEAD)
    if until(lambda: voters(c) > 2, 15):
        return False, "the dead member took a new address"
    c.kill(DEAD)

    c.stop(0, 1, NEW)
    c.hand_out_file(0, 1, NEW)
    c.start(0, 1, NEW, flags=["--accept-loss", "--no-revocations", f"--voters=0,1,{NEW}"])
    if until(lambda: voters(c) > 2, 25):
        return True, "only an accepted loss, which ends every gateway, replaced the dead host"
    need(not c.missing(acks), "messages are missing")
    return True, "no way replaced the dead host, and two voters run"


main(scenario)
