#!/usr/bin/env python3
"""Node 0 was formatted before its mount was up, and the others after theirs. All is well, so nobody runs claim-store. Later old
backups are put on all nodes, and the hosts boot without the store. Node 0 comes to lead. --control formats node 0 with the store mounted."""
from roomlib import *


def scenario():
    c = Hosts(cold=True, settings={"disk_budget": "16MiB"})
    def mount(n, isUp):  # each host's mount point is a link, to the store or to a folder of its own
        link = "%s/mnt-%d" % (c.dir, n)
        os.makedirs(link + "-bare", exist_ok=True)
        os.path.islink(link) and os.unlink(link)
        os.symlink(c.cold if isUp else link + "-bare", link)
        c.configure(n, cold_store=link)
    for n in range(3):
        mount(n, CONTROL or n > 0)
        c.run("format", "--id", n, "--data", c.data(n), file=c.node_file(n), check=True)
        mount(n, True)
    c.start(0, 1, 2); need(c.healthy(), "the cluster did not start")
    c.fill(1, 50, size=60000)
    say("complaints:", [line for n in range(3) for line in c.log(n).splitlines() if "identity" in line])
    c.stop(0, 1, 2)
    for n in range(3):
        c.backup(n, "old")
    c.start(0, 1, 2); need(c.healthy(), "no restart")
    first = c.fill(1, 150, size=60000)
    need(until(lambda: len(glob.glob(c.cold + "/*/*/*.index")) >= 11, 20), "not uploaded")
    c.stop(0, 1, 2); c.reboot(0, 1, 2)
    for n in range(3):
        c.restore(n, "old"); mount(n, False)
    c.start(0, 1, 2)
    for _ in range(20):
        need(c.healthy(), "no restart")
        leader = c.leader()
        if leader == 0:
            break
        c.stop(leader); c.start(leader)
    need(leader == 0, "node 0 never came to lead")
    new = [a for a in c.pub(2, ["new-%d" % i for i in range(100)], "--timeout", "8s") if a["outcome"] == "sequenced"]
    used = [a for a in new if a["position"] < first[-1]["position"]]
    return bool(used), "node %s leads; %d of 100 acknowledged at positions that the store already holds" % (leader, len(used))


main(scenario)
