"""Gateways and readers ask for more than there is. A gateway is CLIENT:BYTES:THREADS:RATE (see Gateways.java)."""
import os
from time import sleep, time

from kit import hosts
from kit.cluster import Stuck
from kit.scenarios import scenario
from kit.slow_store import CREDENTIALS, SlowStore


def under_way(program):
    if not program.await_lines(1, 60):
        raise Stuck(f"the gateways did not start: {program.result(0)['text']}")
    return program


def span(seconds):
    began = time()
    sleep(seconds)
    return {"from": began, "to": time()}


@scenario(30, needs=["quiet"], whole_stream=False)
def runaway(cluster):
    """A gateway publishes all that it can, beside light ones on its `Kestrel` and on another; then commits stop."""
    cluster.found(segment="16MiB", disk_budget="256MiB", expire_by_size="true")
    followers = cluster.roles()[1:]
    apart = under_way(cluster.clients.gateways(90, "11:120:1:200", "12:1400:1:200", "13:65526:1:5"))
    beside = under_way(cluster.clients.gateways(90, "1:120:2:0", "2:120:1:200", "3:65526:1:5"))
    flooded = span(8)
    memory_kib = cluster.nodes(cluster.ids, "memory")
    cluster.nodes(followers, "pause")
    blocked = span(3)
    memory_kib += cluster.nodes(cluster.ids, "memory")
    cluster.nodes(followers, "resume")
    sleep(3)
    memory_kib += cluster.nodes(cluster.ids, "memory")
    results = [program.result(0) for program in (beside, apart)]
    cluster.observe(
        "runaway",
        {
            "flooded": flooded,
            "blocked": blocked,
            "node memory KiB": list(map(int, memory_kib)),
            "statuses": [result["status"] for result in results],
            "seconds": [line for result in results for line in result["lines"]],
        },
    )


@scenario(85, needs=["this machine"], whole_stream=False)
def uneven_turns(cluster):
    """Four runaways of 200 to 20,000 bytes and six light gateways share a `Kestrel`; the cold store does 1 MB/s."""
    os.environ.update(CREDENTIALS)
    port = cluster.first_port + 6 * hosts.PORTS_PER_NODE
    with SlowStore(port, 1_000_000) as store:
        cluster.found(
            segment="2MiB",
            disk_budget="160MiB",
            cold_store="s3://audit/stream",
            cold_endpoint=f"http://127.0.0.1:{port}",
        )
        runaways = ["1:200:1:0", "2:200:8:0", "3:2000:1:0", "4:20000:1:0"]
        gateways = under_way(
            cluster.clients.gateways(180, *runaways, *(f"{client}:200:1:20" for client in range(11, 17)))
        )
        sleep(30)  # The disks fill in the first few seconds, and the stream then settles to the store's pace.
        measured = span(41)
        cluster.observe(
            "slow store", {"measured": measured, "objects": len(store.objects), "seconds": gateways.result(0)["lines"]}
        )


@scenario(70, needs=["namespaces", "quiet"], whole_stream=False)
def crowded_links(cluster):
    """Each node can send 40 Mbit/s. Gateways publish 12 Mbit/s, alone and beside eight live or replaying readers."""
    crowd(cluster, ["1:1000:1:750", "2:1000:1:750"], ["live", "start"])


@scenario(50, needs=["namespaces"], whole_stream=False)
def crowded_links_at_peak(cluster):
    """Each node can send 40 Mbit/s. A gateway publishes all that it can, alone and beside eight live subscribers."""
    crowd(cluster, ["1:1000:1:0"], ["live"])


def crowd(cluster, specifications, starts):
    """Each phase with readers lies between two without."""
    for host in cluster.site.hosts:
        capped = hosts.run_script(host, "tc qdisc add dev eth0 root tbf rate 40mbit burst 32kb latency 50ms")
        if capped.returncode:
            raise hosts.Skipped(f"a link cannot be capped with tc tbf here: {capped.stderr.strip()}")
    cluster.found()
    gateways = under_way(cluster.clients.gateways(180, *specifications))
    sleep(4)
    phases = [{"readers": "none", **span(8)}]
    for start in starts:
        readers = [cluster.clients.kestrel("sub", "--json", "--from", start, "--via", "udp") for _ in range(8)]
        sleep(5)  # Their JVMs start.
        phases.append({"readers": start, **span(10), "printed bytes": [reader.printed_bytes() for reader in readers]})
        for reader in readers:
            reader.kill()
        sleep(3)
        phases.append({"readers": "none", **span(6)})
    cluster.observe("crowded links", {"phases": phases, "seconds": gateways.result(0)["lines"]})
