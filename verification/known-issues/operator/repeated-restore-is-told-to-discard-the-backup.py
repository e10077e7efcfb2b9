"""The one restored host loses its disk while the others copy from it, and is restored again. The restore must go on, or `status` must
name a way that keeps the backup's messages. The control also empties the other two folders.
A low replay_per_second stands in for a large archive."""
import re
import time

from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, need, say


def scenario() -> Verdict:
    site = Site().found()
    acks = site.fill(1, 128 * 20)
    site.must("backup", "--to", site.dir / "backup")
    site.lose(*FOUNDERS)
    site.configure(0, replay_per_second="1MiB")
    site.restore(0, site.dir / "backup")
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    need(site.accepted(0), "the loss was not accepted")
    time.sleep(4)

    site.lose(*(FOUNDERS if CONTROL else (0,)))
    site.configure(0)
    site.restore(0, site.dir / "backup")
    site.start(*((1, 2) if CONTROL else ()))
    site.start(0, flags=["--accept-loss"])
    if not site.healthy(20):
        advice = site.run("status").out.splitlines()[0]
        say("status:", advice)
        flag = need(re.search(r"folder of node 0, start it on an empty one, and give a node `(\S+)`", advice), "other advice").group(1)
        site.lose(0)
        site.start(0, flags=[flag])
        need(site.accepted(0) and site.healthy(), "the advice does not start the cluster")
    stream, replay = site.read()
    need(replay.code == 0, "the replay failed")
    lost = missing(acks, stream)
    return bool(lost), f"{len(lost)} of the backup's {len(acks)} messages are given up"


main(scenario)
