"""Founder 0 dies, nodes 3 to 5 are added and promoted, and 0 is removed.

After a power cut, voters 1 and 2, a minority of five, come back on snapshots from before that, and the removed host
boots too. The others are late. Every cluster file lists the added hosts. With --control the removed host stays off."""
import time

from cluster import CONTROL, Cluster, Verdict, all_sequenced, main


def scenario() -> Verdict:
    c = Cluster().found()
    c.fill(12, 5)
    c.snapshot_volumes(1, 2)
    c.kill(0)
    for n in (3, 4, 5):
        c.add_standby(n)
        c.must("member", "promote", n)
    c.must("member", "remove", 0)
    acks = c.fill(12, 20, tag="order")
    time.sleep(1)
    c.power_cut(rolled_back=(1, 2))
    c.start(*((1, 2) if CONTROL else (0, 1, 2)))
    leader = c.find_leader()
    others = c.pub(12, [f"other {n}" for n in range(20)])
    if leader is None or not all_sequenced(others):
        return False, "the minority took no message"
    lost = len(c.missing(acks))
    return (
        lost > 0,
        f"two of five voters serve; {lost} messages are gone, and number {others[0]['seq']} was given again",
    )


main(scenario)
