"""A cluster of the previous release is upgraded under load, with its clients running and an eavesdropper listening."""
import os
import re
import shlex
import shutil
import subprocess
from time import sleep
from typing import Any

from kit import recorder
from kit.clients import KIT
from kit.cluster import Cluster, Stuck
from kit.hosts import PORTS_PER_NODE, Skipped
from kit.parts import Part
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all
from kit.scenarios.rolling import BUILD_S, restart_clients_and_run, roll, try_too_early
from kit.scenarios.services import await_last_outputs

# How each of the load's messages begins. Random bytes match that less than once in 10^15 places.
PAYLOAD = re.compile(rb"0:\d{2,7}:10\d:")
CAPTURE_BYTES = 500 << 20


class Eavesdropper:
    """Captures all traffic on the scenario's own loopback."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name, self.file = cluster, name, cluster.folder / "capture"
        limit = f"filesize:{CAPTURE_BYTES // 1000}"
        self.dumpcap = cluster.clients.start("dumpcap", "-q", "-i", "lo", "-B", 64, "-a", limit, "-w", self.file)
        if not recorder.wait_until(self.file.exists, 30):
            raise Stuck(f"the capture did not start: {self.dumpcap.result(0)['text']}")
        self.first_commit = cluster.status()["commit"]

    def stop(self) -> None:
        grown = self.cluster.status()["commit"] - self.first_commit
        self.dumpcap.process.terminate()
        self.dumpcap.result()
        captured = self.file.read_bytes()
        self.file.unlink()
        seen = {"stream": grown, "captured": len(captured), "payloads": len(PAYLOAD.findall(captured))}
        self.cluster.observe(self.name, seen)


@scenario(100, needs=["private loopback"])
def previous_release(cluster: Cluster) -> None:
    """The last release's nodes are upgraded, killed and wiped while its clients run; then the version is raised."""
    if not shutil.which("dumpcap"):
        raise Skipped("dumpcap is not installed (Debian: apt-get install tshark)")
    clients, jar = cluster.clients, cluster.folder / "clients.jar"
    old = subprocess.check_output(KIT.parent / "releases" / "build", text=True, timeout=BUILD_S).strip()
    new = os.environ["KESTREL_JAR"]
    use_old, use_new = (shlex.quote(f"release={path}") for path in (old, new))
    jar.symlink_to(old)
    clients.environment["KESTREL_JAR"] = str(jar)
    (cluster.folder / "cold").mkdir()
    cluster.configure(beside=0, segment="1MiB", disk_budget="24MiB", cold_store=cluster.folder / "cold")
    cluster.nodes(cluster.ids, use_old)
    cluster.start_founders()
    cluster.must(clients.run("raise-version", "--yes"), "the previous release's raise-version")
    relay_address = f"127.0.0.1:{cluster.first_port + 6 * PORTS_PER_NODE}"
    service_key = cluster.add_key("service", "publish-subscribe", "--client=900", "--read=all")
    limited_key = cluster.add_key("limited", "subscribe", "--topic=0", "--client=103")

    def start_relay() -> Any:
        return clients.kestrel("relay", "--listen", relay_address, "--threads", 1)

    def start_copy() -> Any:
        return clients.java("Tally.java", service_key, cluster.folder / "snapshots")

    relay, copy = start_relay(), start_copy()
    cluster.load("--pin", 1, "--relay", relay_address, "--topics", 7, 0, clients=6)
    limited = Part([0], [103], limited=True)
    cluster.read_part("older", limited, "--key", limited_key, "--via=udp")
    sleep(2)
    plain = cluster.must(clients.run("sub", "--from=start", "--to-end"), "sub")["text"]
    cluster.observe("plain copy", {"payloads": len(PAYLOAD.findall(plain.encode(errors="replace")))})

    jar.with_suffix(".next").symlink_to(new)
    jar.with_suffix(".next").replace(jar)  # Running clients keep the old release.
    cluster.read_part("key", limited._replace(events=True), "--key", limited_key, "--events", "--relay", relay_address)
    topics = [0, *range(9, 200, 3)]
    cluster.read_part("set", Part(topics), "--topic", ",".join(map(str, topics)), "--via=udp")
    roll(cluster, lambda n: cluster.node(n, use_new), ("raise-version", "--yes", "--shut-out"))
    bring_back(cluster, [0], f"stop {use_old} start")
    cluster.lead(0)
    bring_back(cluster, [1], "kill forget wipe start")
    bring_back(cluster, [0], f"kill {use_new} start")
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    try_too_early(cluster, "raise-version", "--yes")

    relay.kill()
    start_relay()
    cluster.observe("copy of the service", copy.result(0))
    copy = start_copy()
    recorder.restart_clients(cluster.record, "part-older")
    restart_clients_and_run(cluster, "raise-version", "--yes")
    eavesdropper = Eavesdropper(cluster, "capture after the raise")
    bring_back(cluster, [cluster.leader()], "kill forget wipe start")
    cluster.must(clients.run("backup", "--to", cluster.folder / "backup", seconds=90), "backup")
    eavesdropper.stop()
    cluster.node(2, f"stop {use_old} start")
    recorder.wait_until(lambda: "stopped by itself" in cluster.node(2, "log"), 30)
    cluster.observe("older node", cluster.node(2, "log").splitlines()[-4:])
    bring_back(cluster, [2], f"kill {use_new} start")
    await_last_outputs(cluster)
    cluster.observe("copy of the service", copy.result(0))
    cluster.finish()
    cluster.read_part("everything", Part(events=True), "--events", "--to-end").result(60)
