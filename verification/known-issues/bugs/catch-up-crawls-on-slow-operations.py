"""Two nodes' disks take 50 ms for each read or write, plus its bytes at 200 MB/s: 19 MB/s in reads of a stride.

A gateway offers 5 MB/s. The third node, whose own disk is quick, is wiped, and has at most 64 MiB to copy. It must be
level in the audit's 30 s. With --control the two disks have the same 19 MB/s, and no cost for each operation."""
import base64
import itertools
import os
import threading
import time

from cluster import CONTROL, KESTREL, MIB, Cluster, Program, Verdict, main, need, until

OPERATION_US = 50_000


class Load(threading.Thread):
    def __init__(self, publisher: Program):
        super().__init__(daemon=True)
        self.publisher = publisher
        self.bytes_per_second = 30e6

    def run(self) -> None:
        due = time.monotonic()
        for line in itertools.cycle([base64.b64encode(os.urandom(3000)).decode() for _ in range(500)]):
            self.publisher.send([line])
            due = max(due, time.monotonic() - 0.2) + len(line) / self.bytes_per_second
            time.sleep(max(0, due - time.monotonic()))


def scenario() -> Verdict:
    c = Cluster(cold=True, segment="4MiB", disk_budget="96MiB", election_timeout="300ms")
    switch = c.dir / "slow"
    operation_us, byte_ns = (0, 6 + OPERATION_US * 1000 // MIB) if CONTROL else (OPERATION_US, 5)
    c.preload("slow-operations.c", DISK_SWITCH=switch, DISK_OP_US=operation_us, DISK_BYTE_NS=byte_ns)
    c.found()
    load = Load(c.client("pub", "--client=1", "--timeout=60s"))
    load.start()
    need(until(lambda: c.metrics(0).get("commit_position", 0) > 80 * MIB, 60), "the log did not fill")
    load.bytes_per_second = 5e6
    time.sleep(2)
    switch.touch()
    time.sleep(5)
    copier = (c.leader() + 1) % 3
    c.kill(copier)
    c.wipe(copier)
    c.launcher = [KESTREL]
    c.start(copier)

    def is_level() -> bool:
        end = max(c.metrics(n).get("commit_position", 0) for n in range(3) if n != copier)
        time.sleep(0.3)
        need(all(map(c.alive, range(3))), "a node stopped")
        own = c.metrics(copier)
        return own.get('role{role="follower"}') == 1 and own["durable_position"] >= end > 0

    level = until(is_level, 30, 0)
    own = c.metrics(copier)
    need(own.get("catch_ups_total"), "the node never began to copy")
    state = "level" if level else "not level after 30 s"
    return not level, f"the wiped node was {state}, and began {own['resets_total']:.0f} times"


main(scenario)
