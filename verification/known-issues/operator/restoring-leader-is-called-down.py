"""A backup is restored on one host, and the others copy from it. Meanwhile `status` must not call that running leader down, or blame
an election. The control restores every host. A low replay_per_second stands in for a large archive."""
from oplib import CONTROL, FOUNDERS, Site, Verdict, main, need, say, until


def scenario() -> Verdict:
    site = Site().found()
    site.fill(1, 128 * 20)
    site.must("backup", "--to", site.dir / "backup")
    site.lose(*FOUNDERS)
    site.configure(*FOUNDERS, replay_per_second="1MiB")
    for n in FOUNDERS if CONTROL else (0,):
        site.restore(n, site.dir / "backup")
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    need(site.accepted(0) and until(lambda: any("leads epoch" in site.log(n) for n in FOUNDERS), 10), "nobody leads")

    answers = [site.run("status").out for _ in range(3)]
    need(site.alive(0), "node 0 has stopped")
    say(answers[-1])
    is_wrong = all("unreachable" in answer or "election should end soon" in answer for answer in answers)
    return is_wrong, "status says: " + answers[-1].splitlines()[0]


main(scenario)
