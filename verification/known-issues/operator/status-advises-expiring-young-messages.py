"""`retention` is lengthened on the nodes by the runbook's steps, which leave the operator's own cluster file alone. After a restore,
expiry is late, and the operator runs the command that `status` prints. No message younger than the nodes' retention may go unannounced.
The control gives the operator's file the new retention too."""
import re
import time

from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, need, say, until

RETENTION_S = 40


def scenario() -> Verdict:
    site = Site(retention="4s").found()
    site.configure(*FOUNDERS, *(["operator"] if CONTROL else []), retention=f"{RETENTION_S}s")
    site.roll()
    site.fill(1, 400, tag="old")
    overdue_at = time.time() + RETENTION_S

    # An upgrade, or hosts that were off, would make expiry late just as well.
    site.must("backup", "--to", site.dir / "backup")
    site.lose(*FOUNDERS)
    site.restore(0, site.dir / "backup")
    time.sleep(14)
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    need(site.accepted(0) and site.healthy(), "the restore failed")

    time.sleep(max(0.0, overdue_at - 8 - time.time()))
    published_at = time.time()
    young = site.fill(2, 1500, tag="young")
    time.sleep(5)
    advice = need(until(lambda: re.search(r".*`kestrel expire --before (\d\S+)`", site.run("status").out), 20), "status gives no advice")
    say("status:", advice.group(0))
    preview = site.run("expire", "--before", advice.group(1)).out
    say("expire:", preview.strip())
    site.must("expire", "--before", need(re.search(r"--before (\d+) --yes", preview), "nothing to expire").group(1), "--yes")
    age = time.time() - published_at
    stream, replay = site.read()
    need(replay.code == 0 and age < RETENTION_S, "the replay failed, or the host is too slow")
    lost = missing(young, stream)
    return bool(lost) and "WARNING" not in preview, (f"{len(lost)} of {len(young)} messages were deleted at an age of at most {age:.0f} s, "
                                                     f"with a retention of {RETENTION_S} s; the preview warned: {'WARNING' in preview}")


main(scenario)
