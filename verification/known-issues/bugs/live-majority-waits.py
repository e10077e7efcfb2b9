"""One of three hosts dies, and another reboots. The two that run are a majority, and have every message.

With --control the second host only restarts its node."""
from cluster import CONTROL, Cluster, Verdict, all_sequenced, main


def scenario() -> Verdict:
    c = Cluster().found()
    c.fill(1, 20)
    c.kill(0, 1)
    if not CONTROL:
        c.reboot(1)
    c.start(1)
    serves = all_sequenced(c.pub(2, ["order"], "--timeout=20s"))
    return not serves, f"two of three nodes run, and {'serve' if serves else 'took no message in 20 s'}"


main(scenario)
