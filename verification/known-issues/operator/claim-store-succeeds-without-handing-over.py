"""A backup is restored on one host. Once the log says that the loss is accepted, the operator runs step 7, `claim-store`, while the
other nodes still copy. It must hand the store over, or fail. The control waits for a leader first.
A low replay_per_second stands in for a large archive."""
import re

from oplib import CONTROL, FOUNDERS, Site, Verdict, main, need, until


def scenario() -> Verdict:
    site = Site(cold=True, election_timeout="100ms").found()
    site.fill(1, 128 * 20)
    site.must("backup", "--to", site.dir / "backup")
    site.lose(*FOUNDERS)
    site.configure(*FOUNDERS, replay_per_second="1MiB")
    site.restore(0, site.dir / "backup")
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    need(site.accepted(0) and until(lambda: any("leads epoch" in site.log(n) for n in FOUNDERS), 10), "nobody leads")
    history = int(need(re.search(r"goes on from position (\d+)", site.log(0)), "no history").group(1))
    need(not CONTROL or site.healthy(80), "no leader came")
    claim = site.tool("claim-store")
    if claim.code != 0 or claim.json["history"] == history:
        return False, "claim-store has failed, or has handed the store over"

    need(site.healthy(80), "the restore did not finish")
    site.fill(2, 5, size=20)
    site.must("seal")
    site.lose(*FOUNDERS)
    later = site.tool("restore", "--from", site.cold, "--id", 0, "--data", site.data(0))
    return later.code != 0, f"claim-store exits 0 with history {claim.json['history']}, not {history}; the next restore exits {later.code}"


main(scenario)
