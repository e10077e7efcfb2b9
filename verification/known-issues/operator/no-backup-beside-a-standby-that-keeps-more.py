"""The voters run with expire_by_size, and a standby keeps the whole stream. Each voter's disk is replaced in turn,
and a first `backup` must then succeed. In the control no disk is replaced."""
from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, need, until

ALL = (0, 1, 2, 3)


def scenario() -> Verdict:
    site = Site(expire_by_size="true", disk_budget="10MiB").found()
    site.must("member", "add", site.address(3))
    site.configure(3, expire_by_size=None, disk_budget=None)
    site.start(3)
    need(site.healthy(ids=ALL), "the standby did not join")
    acks = [ack for _ in range(4) for ack in site.fill(1, 128 * 5)]
    for n in () if CONTROL else FOUNDERS:
        site.lose(n)
        site.start(n)
        need(
            until(lambda: "is in good standing" in site.log(n), 40) and site.healthy(ids=ALL),
            "a voter did not catch up",
        )
    need(not missing(acks, site.read("--node", 3)[0]), "the standby lacks part of the stream")
    site.must("verify")
    backup = site.tool("backup", "--to", site.dir / "backup", "--timeout", "10s")
    return (
        backup.code != 0,
        f"verify passes, and backup exits {backup.code}: {backup.err.strip()[:150] or backup.json['start']}",
    )


main(scenario)
