"""A backup is restored on one host, and the flag is taken out once the log says that the loss is accepted, while the other nodes still
copy. The loss must be noted in `last-loss`, so that a later loss does not bring back what this one gave up.
The control takes the flag out only once there is a leader. A low replay_per_second stands in for a large archive."""
import shutil
import time

from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, need, say


def scenario() -> Verdict:
    site = Site().found()
    site.fill(1, 128 * 16)
    site.must("backup", "--to", site.dir / "backup")
    given_up = site.fill(2, 10, size=20, tag="given-up")
    time.sleep(1)
    site.stop(*FOUNDERS)
    shutil.move(site.data(2), site.dir / "old-disk")  # out of reach for now
    site.lose(*FOUNDERS)

    site.configure(*FOUNDERS, replay_per_second="1MiB")
    site.restore(0, site.dir / "backup")
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    need(site.accepted(0), "the loss was not accepted")
    need(not CONTROL or site.healthy(80), "no leader came")
    time.sleep(3)
    site.stop(0)
    site.configure(*FOUNDERS)
    site.start(0)
    need(site.healthy(80), "the restore did not finish")
    site.fill(2, 10, size=20, tag="new")
    is_noted = (site.dir / "last-loss").exists()
    say("the cluster serves again; last-loss exists:", is_noted)

    site.lose(*FOUNDERS)
    shutil.move(site.dir / "old-disk", site.data(2))
    site.start(1)
    site.start(2, flags=["--from-backup"])
    site.start(0, flags=["--accept-loss"])
    back = 0
    if site.accepted(0, seconds=20):
        need(site.healthy(), "no leader came after the second loss")
        back = len(given_up) - len(missing(given_up, site.read()[0]))
    else:
        say(site.log(0).splitlines()[-1])
    return not is_noted or back > 0, f"last-loss exists: {is_noted}; the next loss brought back {back} of 10 messages that had been given up"


main(scenario)
