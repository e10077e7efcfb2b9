"""The nodes have segments of 16 MiB, and the operator's cluster file does not say so. `seal` and `backup` must fail, or give a head
that the stream bears out and a backup that can be restored. The control gives the operator's file the nodes' size."""
from oplib import CONTROL, FOUNDERS, Site, Verdict, main, missing, say


def restores(site: Site) -> bool:
    site.lose(*FOUNDERS)
    if site.tool("restore", "--from", site.dir / "backup", "--id", 0, "--data", site.data(0), host=0).code != 0:
        return False
    site.start(1, 2)
    site.start(0, flags=["--accept-loss"])
    is_up = site.accepted(0, seconds=20) and site.healthy()
    say("node 0:", site.log(0).splitlines()[-1])
    return is_up


def scenario() -> Verdict:
    site = Site(segment="16MiB").found()
    if not CONTROL:
        site.configure("operator", segment=None)
    acks = site.fill(1, 5000)
    say(site.run("status").out)
    wrong = []
    seal = site.tool("seal")
    if seal.code == 0 and site.tool("verify", "--head", seal.head, host=0).code != 0:
        wrong.append("seal printed a head that the untouched stream does not bear out")
    if site.tool("backup", "--to", site.dir / "backup").code == 0 and site.tool("verify", "--backup", site.dir / "backup").code == 0:
        is_up = restores(site)
        if not is_up:
            site.configure(*FOUNDERS, segment=None)  # as the error advises
            is_up = restores(site)
        if not is_up or missing(acks, site.read(host=0)[0]):
            wrong.append("a backup that passed verify cannot be restored with either size")
    return bool(wrong), "; ".join(wrong) or "the head and the backup are good, or were refused"


main(scenario)
