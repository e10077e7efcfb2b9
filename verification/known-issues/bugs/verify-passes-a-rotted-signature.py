"""After `seal`, one bit flips in the last bytes of a piece of the unfinished segment, in the only cold store.

Then `verify` is run, and the site is lost and restored from the store. With --control the bit is in the messages."""
import time

from cluster import CONTROL, Cluster, Verdict, main, need


def scenario() -> Verdict:
    c = Cluster(cold=True).found()
    c.fill_segments(1, 6.8)
    head = "--head={position}:{head}".format(**c.must("seal"))
    time.sleep(8)
    piece = min(c.cold.glob("*/tails/*.zst"))
    data = bytearray(piece.read_bytes())
    data[40 if CONTROL else -3] ^= 1
    piece.write_bytes(data)
    passes = c.run("verify", head).code == 0
    c.lose(0, 1, 2)
    need(piece.read_bytes() == data, "a node mended the piece")
    restore = c.run(
        "restore", "--from", c.cold, "--id=0", "--data", c.data(0), head, "--trust-unsigned", file=c.node_file(0)
    )
    if passes and restore.code != 0:
        return True, "verify passed a store that restore then calls damaged, even with the head and --trust-unsigned"
    return False, "verify and restore agree"


main(scenario)
