"""The site is lost, and so are the cold store's newest objects. A node is restored from the store.

With --control `restore` is given the head that `seal` had printed."""
import shutil

from cluster import CONTROL, MIB, Cluster, Verdict, main


def scenario() -> Verdict:
    c = Cluster(cold=True).found()
    c.fill_segments(1, 6.5)
    head = "--head={position}:{head}".format(**c.must("seal"))
    c.lose(0, 1, 2)
    for tails in c.cold.glob("*/tails"):
        shutil.rmtree(tails)
    for stored in c.cold.rglob(f"{5 * MIB:016x}.*"):
        stored.unlink()
    flags = [head] if CONTROL else []
    ran = c.run("restore", "--from", c.cold, "--id=0", "--data", c.data(0), *flags, file=c.node_file(0))
    return ran.code == 0, f"without the last 1.5 segments, restore exited with {ran.code}: {ran.last_words()}"


main(scenario)
