"""A second cold store is added by the manual's steps, and later loses everything.

The daily `verify` has a cluster file from before that store. With --control it has the present file."""
import shutil

from cluster import CONTROL, Cluster, Verdict, main, need


def scenario() -> Verdict:
    c = Cluster(cold=True, cold_scrub_per_second="0").found()
    c.fill_segments(1, 8)
    old_file, second = c.dir / "auditor.toml", c.dir / "second"
    shutil.copy(c.file, old_file)
    second.mkdir()
    c.change_stores(cold_store=[str(c.cold), str(second)])
    c.must("seal")
    c.must("verify")
    second.rename(c.dir / "gone")
    second.mkdir()
    passes = c.run("verify", file=c.file if CONTROL else old_file).code == 0
    need(not any(second.rglob("*.index")), "the store was filled again")
    return passes, f"verify {'passes' if passes else 'fails'} while one of the nodes' two stores is empty"


main(scenario)
