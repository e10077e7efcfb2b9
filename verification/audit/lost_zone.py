#!/usr/bin/env python3
"""Five voters in zones of two, two and one. Under load the leader's zone is cut off, and then comes back.

Every link has a delay of 0.5 ms each way, and each flow between zones is capped with `tc htb`. The nodes run in
network namespaces of their own, with their data in /dev/shm. It needs root and iproute2, and exits 1 if a publish
fails or a node does not catch up. KESTREL_JAR chooses another build.

    verification/audit/lost_zone.py --rate 2000000 --bytes 120
"""
import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from kit import hosts

KESTREL = str(Path(__file__).resolve().parents[2] / "kestrel")
ZONES = [0, 0, 1, 1, 2]
LOST_NODES = [0, 1]
LEVEL_BYTES = 16 << 20
SETTINGS = ["delay=500us", "spin=0", "lanes=2", "disk_budget=3GiB", "expire_by_size=true"]
WARM_UP_S, CUT_AT_S, MEASURED_S = 20, 3, 22


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=2_000_000)
    parser.add_argument("--bytes", type=int, default=120)
    parser.add_argument("--mbit", type=int, default=5000, help="the cap on each flow")
    parser.add_argument("--outage", type=float, default=2, help="in seconds")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-zones-", dir="/dev/shm")))
        site = stack.enter_context(hosts.in_namespaces(f"zones{os.getpid()}", KESTREL, folder, len(ZONES)))
        os.environ["KESTREL_CLUSTER"] = str(folder / "cluster.toml")
        cap_flows(site, options.mbit)
        found(stack, site, folder)
        load = ["--rate", options.rate, "--bytes", options.bytes, "--sockets", 16, "--subscribers", 1, "--via", "udp"]
        times = ["--warmup", f"{WARM_UP_S}s", "--seconds", MEASURED_S, "--cluster", folder / "cluster.toml"]
        bench = start(stack, site.client_prefix, "bench", "--json", *load, *times, stdout=subprocess.PIPE)
        time.sleep(WARM_UP_S + CUT_AT_S)
        if status(site)["leader"] not in LOST_NODES:
            raise SystemExit("the leader changed before the cut, so this host is too busy for that rate")
        isolate_zone(site, "on")
        time.sleep(options.outage)
        isolate_zone(site, "off")
        level_s = await_level(site, MEASURED_S - CUT_AT_S - options.outage)
        result = json.loads(bench.communicate()[0])
    print(
        f"{result['sequenced_per_s']} msg/s  p50 {result['ack_us']['p50']:.0f} us"
        f"  longest wait {result['ack_us']['max']:.0f} us  elections {result['elections']}"
        f"  unacknowledged {result['unacknowledged']}  violations {result['violations']}"
        f"  level {'never' if level_s is None else f'after {level_s:.1f} s'}"
    )
    return int(level_s is None or result["unacknowledged"] > 0 or result["violations"] > 0)


def run(prefix: list[str], command: str) -> str:
    return subprocess.run([*prefix, *command.split()], check=True, capture_output=True, text=True).stdout


def start(stack: contextlib.ExitStack, prefix: list[str], *words: object, stdout: int = subprocess.DEVNULL) -> Any:
    process = subprocess.Popen([*prefix, KESTREL, *map(str, words)], stdout=stdout, stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def cap_flows(site: Any, mbit: int) -> None:
    for zone, host in zip(ZONES, site.hosts):
        run(host.prefix, "tc qdisc add dev eth0 root handle 1: htb")
        for flow, peer in enumerate(site.hosts, 1):
            if ZONES[flow - 1] != zone:
                limit = f"rate {mbit}mbit burst 1m cburst 1m"
                run(host.prefix, f"tc class add dev eth0 parent 1: classid 1:{flow} htb {limit}")
                run(host.prefix, f"tc filter add dev eth0 parent 1: u32 match ip dst {peer.address} flowid 1:{flow}")


def found(stack: contextlib.ExitStack, site: Any, folder: Path) -> None:
    nodes = " ".join(f"--node {host.address}:7400" for host in site.hosts)
    settings = " ".join(f"--set {setting}" for setting in [*SETTINGS, f"shared_memory={folder}"])
    run([KESTREL], f"init --dir {folder} {nodes} {settings}")
    for node, host in enumerate(site.hosts):
        where = ["--id", node, "--data", folder / f"node{node}"]
        start(stack, host.prefix, "format", *where).wait()
        start(stack, host.prefix, "node", *where)
    deadline = time.monotonic() + 30
    while status(site)["leader"] not in LOST_NODES and time.monotonic() < deadline:
        start(stack, site.client_prefix, "step-down", "--to", LOST_NODES[0]).wait()


def status(site: Any) -> Any:
    return json.loads(subprocess.run([*site.client_prefix, KESTREL, "status", "--json"], capture_output=True).stdout)


def isolate_zone(site: Any, state: str) -> None:
    """The zone's nodes move to a bridge of their own, so that they still reach each other."""
    bridge = "bridge1" if state == "on" else "bridge0"
    lines = ["link add name bridge1 up type bridge"] * (state == "on")
    lines += [f"link set port{node} master {bridge}" for node in LOST_NODES]
    subprocess.run([*site.client_prefix, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def await_level(site: Any, seconds: float) -> Any:
    """Returns how long the zone took to come within LEVEL_BYTES of the commit, or None if the load ended first."""
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        seen = status(site)
        nodes = [node for node in seen["nodes"] if node["id"] in LOST_NODES]
        if all(node["role"] == "follower" and node["durable"] > seen["commit"] - LEVEL_BYTES for node in nodes):
            return time.monotonic() - began
    return None


if __name__ == "__main__":
    sys.exit(main())
