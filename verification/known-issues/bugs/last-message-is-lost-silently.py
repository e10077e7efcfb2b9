"""One follower is down. A message of 9,000 bytes is acknowledged, and the other two hosts lose power at once.

The leader's disk is lost, and one bit at that message's start flips on the other's. All three start, with no flag.
With --control the power fails half a second after the acknowledgment."""
import time

from cluster import CONTROL, Cluster, Verdict, all_sequenced, main, need


def attempt(c: Cluster) -> str | None:
    leader = c.leader()
    behind, flipped = [n for n in range(3) if n != leader]
    c.fill(1, 5)
    c.stop(behind)
    need(c.leader() == leader, "the lead moved")
    publisher = c.client("pub", "--client", 12)
    for _ in range(200):
        publisher.ask(["warm"], gap=0.001)
    time.sleep(0.5)
    # The file `tail` would mend a shorter one, as it holds the log's last block.
    acks = publisher.ask(["THE-LAST-ORDER".ljust(9000, ".")], gap=0.0002)
    if CONTROL:
        time.sleep(0.5)
    c.kill(flipped, leader)
    publisher.stop()
    need(all_sequenced(acks), "publishing failed")
    c.lose(leader)
    c.reboot(behind, flipped)
    with (c.data(flipped) / "0000000000000000.segment").open("r+b") as segment:
        segment.seek(segment.read().index(b"THE-LAST-ORDER"))
        segment.write(b"U")
    c.start(0, 1, 2)
    if not c.healthy(15):
        return None
    later = c.pub(12, ["another order"])[0]
    if not c.missing(acks):
        return None
    return f"message {acks[0]['seq']} was acknowledged and is gone; number {later.get('seq')} went to other bytes"


def scenario() -> Verdict:
    # The kill must come within 10 ms.
    for _ in range(1 if CONTROL else 3):
        c = Cluster().found()
        if loss := attempt(c):
            return True, loss
        c.close()
    return False, "the cluster stopped, or kept the message"


main(scenario)
