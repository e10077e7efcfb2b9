"""A list of cold stores loses objects, the stream is expired by hand, and a new stream is founded in its place."""
import json
from pathlib import Path
from time import sleep, time

from kit.cluster import Cluster
from kit.recorder import wait_until
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back

# The documents promise 10 s for a lost object to be found. Mending it takes a little longer.
MENDING_S = 30
UPLOAD_S = 60
REPLAYED_BYTES = 2 << 20


def segments_in(store: Path) -> list[Path]:
    return sorted(path for path in store.rglob("*.zst") if "tails" not in path.parts)


@scenario(70, needs=["this machine"])
def two_cold_stores(cluster: Cluster) -> None:
    """Each of two stores in turn is away, and then loses segments that no node has any more, as the leader dies."""
    stores = [cluster.folder / name for name in ("near", "far")]
    for store in stores:
        store.mkdir()
    cluster.found(segment="1MiB", disk_budget="24MiB", cold_store=json.dumps(list(map(str, stores))))
    cluster.load("--scale", 4, rate=1000)
    first_segments = [Path(cluster.node_folder(n), "data", f"{0:016x}.segment") for n in cluster.ids]
    is_cold = wait_until(lambda: not any(map(Path.exists, first_segments)), 60)
    for store in stores:
        away = store.rename(store.with_suffix(".away"))
        replay = cluster.clients.run("sub", "--json", "--from", "start", "--to", REPLAYED_BYTES)
        away.rename(store)
        for segment in segments_in(store)[:3]:
            segment.unlink()
        lost_at = time()
        bring_back(cluster, [cluster.leader()], "kill start")
        is_mended = wait_until(lambda: cluster.clients.run("verify")["status"] == 0, MENDING_S)
        mended_s = round(time() - lost_at, 1) if is_mended else None
        cluster.observe("faulty store", {"was cold": is_cold, "replay": replay, "mended after": mended_s})


@scenario(100, needs=["this machine"], whole_stream=False)
def unsealed_cold_tier(cluster: Cluster) -> None:
    """A trickle fills no segment, and nobody runs `seal`. After 75 s and each node's death, only the store is left."""
    store = cluster.folder / "cold"
    store.mkdir()
    cluster.found(segment="16MiB", cold_store=store)
    cluster.load(clients=2, rate=200)
    lost_at = time() + UPLOAD_S + 15
    for n in cluster.ids:
        bring_back(cluster, [n], "kill forget start")
    sleep(max(0, lost_at - time()))
    owed_before = time() - UPLOAD_S
    cluster.nodes(cluster.ids, "kill forget wipe")
    cluster.abandon_load()
    cluster.nodes(cluster.ids[1:], "start")
    bring_back(cluster, [0], "start=--accept-loss")
    cluster.observe("from the store alone", {"owed before": owed_before, "replay": cluster.clients.replay()})


@scenario(40, whole_stream=False)
def expired_and_refounded(cluster: Cluster) -> None:
    """Half the stream is expired by hand while a node is down. Then every node is formatted, which founds another."""
    clients = cluster.clients
    cluster.found(segment="1MiB")
    acknowledged = cluster.must(clients.publish(1, 1, 4000, scale=20), "publishing")["lines"]
    border, absent = acknowledged[len(acknowledged) // 2]["position"], cluster.roles()[1]
    cluster.must(clients.run("expire", "--before", border), "expire without --yes")
    cluster.node(absent, "kill")
    after_preview = clients.replay()
    cluster.must(clients.run("expire", "--before", border, "--yes"), "expire")
    bring_back(cluster, [absent])
    cluster.lead(absent)
    cluster.observe(
        "expired by hand",
        {
            "acknowledged": acknowledged,
            "border": border,
            "after the preview": after_preview,
            "replays": [clients.replay("--node", n) for n in cluster.ids],
            "from the first position": clients.replay(start=acknowledged[0]["position"]),
        },
    )

    stream = cluster.status()["nodes"][absent]["stream"]
    before = clients.replay("--stream", stream)
    running = clients.kestrel("sub", "--json", "--from", acknowledged[-1]["position"])
    running.await_lines(1)
    cluster.nodes(cluster.ids, "kill forget wipe")
    cluster.start_founders()
    cluster.must(clients.publish(2, 1, 5000, scale=20), "publishing")
    after = clients.replay("--stream", stream)
    cluster.observe("another stream", {"before": before, "after": after, "running": running.result()})
