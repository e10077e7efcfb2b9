"""The voters run with expire_by_size, and a standby with a large disk keeps the whole stream. It is restarted. A
first `backup` and a replay from the start meanwhile must be whole or fail. In the control the standby keeps
running."""
from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, need, until


def scenario() -> Verdict:
    site = Site(expire_by_size="true", disk_budget="10MiB").found()
    site.must("member", "add", site.address(3))
    site.configure(3, expire_by_size=None, disk_budget=None)
    site.start(3)
    need(site.healthy(ids=(0, 1, 2, 3)), "the standby did not join")
    acks = [ack for _ in range(4) for ack in site.fill(1, 128 * 5)]
    need(until(lambda: not any((site.data(n) / f"{0:016x}.segment").exists() for n in FOUNDERS), 20), "nothing expired")
    need(not missing(acks, site.read("--node", 3)[0]), "the standby lacks part of the stream")
    if not CONTROL:
        site.stop(3)
    first = site.tool("backup", "--to", site.dir / "backup")
    stream, replay = site.read()
    if not CONTROL:
        site.start(3)
        need(site.healthy(ids=(0, 1, 2, 3)), "the standby did not return")
    later = site.must("backup", "--to", site.dir / "backup")
    site.must("verify", "--backup", site.dir / "backup")
    left_out = sum(ack["position"] < later.json["start"] for ack in acks)
    skipped = len(missing(acks, stream)) if replay.code == 0 else 0
    return bool(left_out or skipped), (
        f"backup exits {first.code}, and after a later run it still lacks {left_out} of {len(acks)} messages, "
        "of which the cluster "
        f"lacks {len(missing(acks, site.read()[0]))}; "
        f"a replay from the start exited {replay.code}, and skipped {skipped}"
    )


main(scenario)
