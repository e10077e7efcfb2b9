"""Two nodes start on old snapshots with --trust-disk, while the true node is down.

The operator runs `expire` against that fork, notices the mistake, and accepts the loss on the true node's folder, as
the manual says. With --control there is no order."""
import shutil
import time

from cluster import CONTROL, MIB, Cluster, Verdict, main, need, until


def first_stored(c: Cluster) -> int:
    return min(int(index.name[:16], 16) for index in c.cold.rglob("*.index"))


def scenario() -> Verdict:
    c = Cluster(cold=True, disk_budget="10MiB").found()
    acks = c.fill_segments(1, 18)
    c.must("seal")
    c.snapshot_volumes(0, 1)
    acks += c.fill(2, 10, tag="true")
    time.sleep(0.5)
    c.power_cut(rolled_back=(0, 1))
    c.start(0, 1, flags=["--trust-disk"])
    if not c.healthy(20, ids=(0, 1)):
        return False, "no fork began"
    c.fill(2, 10, tag="fork")
    if not CONTROL:
        c.must("expire", "--before", 6 * MIB, "--yes")
        until(lambda: first_stored(c) >= 6 * MIB, 45, 1)
    c.lose(0, 1)
    # The fork's own messages, which the true node asks to have moved aside.
    for tails in c.cold.glob("*/tails"):
        shutil.move(tails, c.dir / "forks-tails")
    c.start(0, 1)
    c.start(2, flags=["--accept-loss", "--expired=keep"])
    need(until(lambda: "The loss is accepted" in c.log(2), 40) and c.healthy(), "the loss was not accepted")
    lacking = len(c.missing(acks))
    return lacking > 0, f"the true node's history lacks {lacking} of {len(acks)} acknowledged messages"


main(scenario)
