"""One bit flips in an object of the only cold store, after its segment has left every disk.

With --control there is a second store."""
from cluster import CONTROL, MIB, Cluster, Verdict, main, need, until


def scenario() -> Verdict:
    c = Cluster(cold=True, disk_budget="10MiB").found()
    if CONTROL:
        (c.dir / "second").mkdir()
        c.change_stores(cold_store=[str(c.cold), str(c.dir / "second")])
    acks = c.fill_segments(1, 18)
    c.must("seal")
    name = f"{2 * MIB:016x}"
    need(until(lambda: not any(c.dir.glob(f"data-*/{name}.segment")), 30), "the segment is still on a disk")
    for stored in c.cold.rglob(f"{name}.*.zst"):
        data = bytearray(stored.read_bytes())
        data[100] ^= 1
        stored.write_bytes(data)
    ran = c.replay("--timeout=10s", timeout=30)
    count = len(ran.messages())
    return count < len(acks), f"a replay gave {count} of {len(acks)} messages, and exited with {ran.code}"


main(scenario)
