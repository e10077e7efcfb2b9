"""The nodes' key is changed. A gateway is away, and its key is renewed, but the renewal never reaches its host.

`key rotate finish` should refuse, or leave it a way in. With --control the gateway has the renewed key."""
import shutil

from cluster import CONTROL, Cluster, Verdict, all_sequenced, main, need


def restart(c: Cluster) -> None:
    c.stop(0, 1, 2)
    c.start(0, 1, 2)
    need(c.healthy(), "the cluster did not start again")


def scenario() -> Verdict:
    c = Cluster().found()
    key, installed = c.key("gateway", "publish", "--client=12"), c.dir / "installed"
    shutil.copy(key, installed)
    for step in ("start", "switch"):
        c.must("key", "rotate", step)
        restart(c)
    c.must("key", "renew", key, c.dir / "operator.key")
    if c.run("key", "rotate", "finish").code != 0:
        return False, "finish refused"
    restart(c)
    gets_in = all_sequenced(c.pub(12, ["order"], "--key", key if CONTROL else installed))
    return not gets_in, f"finish succeeded, and the gateway {'gets in' if gets_in else 'is locked out'}"


main(scenario)
