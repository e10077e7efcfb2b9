"""Three standbys take over while the old voters are paused, which stands for a cut between the sites.

The standbys are then paused in turn, and the old voters go on. With --control the old voters are killed."""
import signal

from cluster import CONTROL, Cluster, Verdict, all_sequenced, main, need, until

OLD, NEW = (0, 1, 2), (3, 4, 5)


def signal_all(c: Cluster, ids: tuple[int, ...], number: int) -> None:
    for n in ids:
        c.nodes[n].send_signal(number)


def scenario() -> Verdict:
    c = Cluster().found()
    for n in NEW:
        c.add_standby(n)
    c.fill(1, 20)
    need(c.healthy(), "the standbys did not join")
    c.stop(*NEW)
    signal_all(c, OLD, signal.SIGKILL if CONTROL else signal.SIGSTOP)
    c.start(*NEW, flags=["--accept-loss", "--no-revocations", "--voters=3,4,5"])
    need(until(lambda: all("The loss is accepted" in c.log(n) for n in NEW), 60), "the loss was not accepted")
    c.fill(2, 1, tag="new site")
    signal_all(c, NEW, signal.SIGSTOP)
    signal_all(c, OLD, signal.SIGCONT)
    takes = all_sequenced(c.pub(3, ["old site"], "--timeout=15s"))
    return takes, f"after the take-over, the old site {'acknowledged a' if takes else 'took no'} message"


main(scenario)
