"""A site is restored from a backup, is lost again seconds later, and is restored from the same backup. The node with --accept-loss is
started twice, as `status` then advises. Every message of the backup must have its position. The control starts that node once."""
import time

from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, need, say


def scenario() -> Verdict:
    site = Site(cold=True).found()
    folder = site.dir / "backup"
    site.fill(1, 300)
    publisher, live = site.trickle(2)
    backup = site.must("backup", "--to", folder)
    publisher.kill()
    acks = [ack for ack in live if ack["position"] < backup.json["position"]]

    site.lose(*FOUNDERS)
    site.restore(0, folder)
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    need(site.accepted(0) and site.healthy(), "the first restore failed")
    need(not missing(acks, site.read()[0]), "the first restore lacks messages")
    history = site.must("claim-store").json["history"]

    site.lose(*FOUNDERS)
    site.restore(0, folder, "--head", backup.head)
    if not CONTROL:  # backup.md's steps as written, and then what `status` advises
        site.restore(1, folder)
        site.restore(2, folder)
        site.start(1, 2)
        site.start(0, flags=["--accept-loss"])
        if not site.accepted(0, seconds=6):
            say("status:", site.run("status").out.splitlines()[0])
            site.stop(0)
            site.lose(1, 2)
    if not site.alive(0):
        site.start(1, 2)
        site.start(0, flags=[f"--accept-loss={history}"])
    need(site.accepted(0) and site.healthy(), "the second restore failed")
    stream, replay = site.read()
    need(replay.code == 0, "the replay failed")
    moved = missing(acks, stream)
    if not moved:
        return False, f"all {len(acks)} messages have their positions"
    retry = site.pub(2, [moved[0]["text"]], "--seq", moved[0]["seq"])[0]
    verify = site.tool("verify", "--head", backup.head)
    return True, (f"{len(moved)} of {len(acks)} backed-up messages have moved; a retry of the one at {moved[0]['position']} "
                  f"is told {retry.get('position')}, and verify --head exits {verify.code}")


main(scenario)
