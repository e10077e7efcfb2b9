#!/usr/bin/env python3
"""Has released builds write the clusters that ReleasedClustersIT opens.

    make_fixtures.py OUTPUT_FOLDER CHECKOUT...

Each checkout is a built release, in a folder that is named after its commit. Each archive holds a cluster file, keys,
three data folders, the cold store if there is one, and what the release itself read and verified.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

NODES = range(3)
LINE_BYTES = 60_000
LINES_PER_SEGMENT = 17
PATIENCE_SECONDS = 120
SETTINGS = ["segment=1MiB", "lanes=2", "spin=0", "election_timeout=150ms", "disk_budget=10MiB"]


class Cluster:
    """Three nodes of one release, on a loopback address of their own."""

    def __init__(self, checkout: Path, folder: Path) -> None:
        self.launcher = checkout / "kestrel"
        self.folder = folder
        self.nodes: list[subprocess.Popen[bytes]] = []

    def command(self, *words: object) -> list[str]:
        where = [] if words[0] == "init" else ["--cluster", "cluster.toml"]
        return [str(word) for word in (self.launcher, *words, *where)]

    def run(self, *words: object, text: str = "") -> str:
        return subprocess.check_output(self.command(*words), input=text, text=True, cwd=self.folder)

    def found(self, name: str, setting: str) -> None:
        host = f"127.1.{zlib.crc32(name.encode()) % 250 + 1}"
        members = [f"--node={host}.{node + 1}:{8600 + 20 * node}" for node in NODES]
        self.run("init", "--dir", ".", *members, *[f"--set={each}" for each in [*SETTINGS, setting]])
        for node in NODES:
            self.run("format", "--id", node, "--data", f"node-{node}")
        self.start()

    def start(self, *flags_of_first: str) -> None:
        for node in NODES:
            command = self.command("node", "--id", node, "--data", f"node-{node}")
            flags = flags_of_first if node == 0 else ()
            self.nodes.append(subprocess.Popen([*command, *flags], cwd=self.folder))
        wait_until(self.is_healthy)

    def is_healthy(self) -> bool:
        status = subprocess.run(self.command("status"), cwd=self.folder, capture_output=True, text=True, check=False)
        return status.returncode == 0 and status.stdout.count("follower") >= len(NODES) - 1

    def publish(self, key: str, client: int, segments: float) -> None:
        lines = (f"{client}-{number}".ljust(LINE_BYTES, ".") for number in range(int(segments * LINES_PER_SEGMENT)))
        self.run("pub", "--key", key, "--client", client, "--timeout=60s", text="\n".join(lines) + "\n")

    def has_recycled(self) -> bool:
        return not list(self.folder.glob("node-*/0000000000000000.segment"))

    def stop(self) -> None:
        for process in self.nodes:
            process.terminate()
        for process in self.nodes:
            process.wait()
        self.nodes.clear()
        cluster_id = (self.folder / "cluster.toml").read_text().split('id = "')[1].split('"')[0]
        shutil.rmtree(f"/dev/shm/kestrel-{cluster_id}", ignore_errors=True)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(condition)
        time.sleep(0.5)


def fill(cluster: Cluster, kind: str) -> None:
    """Publishes until the stream's start has left the disks, and records what the release then reads."""
    cluster.run("key", "add", "--role=publish", "--client=7", "--out=gateway.key")
    cluster.run("key", "add", "--role=publish", "--client=8", "--out=revoked.key")
    cluster.run("key", "add", "--role=subscribe", "--out=reader.key")
    cluster.publish("revoked.key", 8, 0.2)
    cluster.run("key", "revoke", "revoked.key")
    cluster.publish("gateway.key", 7, 14)
    wait_until(cluster.has_recycled)
    if kind == "loss":
        cluster.stop()
        for node in NODES[1:]:
            shutil.rmtree(cluster.folder / f"node-{node}")
        cluster.start("--accept-loss")
    cluster.publish("gateway.key", 7, 2.5)
    time.sleep(12)  # Uploads, expiry and the small files settle.
    stream = cluster.run("sub", "--json", "--from=start", "--to-end", "--key=reader.key")
    (cluster.folder / "stream.jsonl").write_text(stream)
    (cluster.folder / "verified.json").write_text(json.dumps(json.loads(cluster.run("verify", "--json"))))


def make(checkout: Path, kind: str, output: Path) -> None:
    name = f"{checkout.name}-{kind}"
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(checkout, Path(scratch))
        if kind != "expired":
            (cluster.folder / "cold").mkdir()
        try:
            cluster.found(name, "expire_by_size=true" if kind == "expired" else f"cold_store={scratch}/cold")
            fill(cluster, kind)
        finally:
            cluster.stop()
        file = cluster.folder / "cluster.toml"
        file.write_text(file.read_text().replace(scratch, "FOLDER"))
        shutil.make_archive(str(output / name), "zip", scratch)


def main(output: Path, checkouts: list[Path]) -> None:
    for checkout in checkouts:
        accepts_loss = "--accept-loss" in subprocess.check_output([checkout / "kestrel", "node", "--help"], text=True)
        for kind in ["expired", "cold", *(["loss"] if accepts_loss else [])]:
            make(checkout, kind, output)


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute(), [Path(checkout).absolute() for checkout in sys.argv[2:]])
