"""A cluster with every feature in use: a standby, a cold store, a relay, a service, topics, events and adapters."""
import os
import shutil
import signal
from pathlib import Path
from time import sleep
from typing import Any

from kit.cluster import Cluster
from kit.hosts import PORTS_PER_NODE, Skipped
from kit.peak.adapters import Adapters
from kit.peak.recorder import CLOSING_S, GATEWAYS, Recorder, Steps, await_start, commit_position, part
from kit.recorder import wait_until
from kit.scenarios.backups import observe_head, seal
from kit.scenarios.failures import bring_back
from kit.scenarios.filters import SILENCE_S
from kit.scenarios.members import Operator
from kit.scenarios.relays import RETURN_S

PEAK_RATE = 2_000_000
CORES_AT_PEAK = 32
MEMORY_BYTES_AT_PEAK = 64 * 10**9
# The nodes keep under a minute of the peak, so the closing replays begin in the cold store.
SETTINGS: dict[str, Any] = {
    "segment": None,
    "election_timeout": None,
    "lanes": None,
    "spin": None,
    "disk_budget": "10GiB",
}
# The lighter half of the gateways, with a tenth of the messages. The manual says to keep the busiest direct.
FORWARDED_CLIENTS = range(GATEWAYS // 2 + 1, GATEWAYS + 1)
# TallyModel.java repeats these. They send a thirtieth of the messages.
SERVICE_CLIENT, SERVICE_INPUTS = 900, (40, 49)
# Where each node keeps 10 GiB, `verify` reads only the last 5 s, and follows the seals before that.
VERIFIED_INTERVALS = 50


class Venue:
    """`with Venue(...)` starts everything. At the end of the block, even after a failure, the record is completed."""

    def __init__(
        self, cluster: Cluster, size: int, rate: int, on_disk: bool = False, verifies_all: bool = False, **settings: Any
    ) -> None:
        rate = min(rate, int(os.environ.get("KESTREL_PEAK_RATE", rate)))
        require_capacity(rate)
        self.cluster, self.standby, self.verifies_all = cluster, size, verifies_all
        self.memory = Path(cluster.memory_folder("files"))
        (self.memory / "cold").mkdir(parents=True)
        if not on_disk:
            cluster.site = cluster.site._replace(hosts=[cluster.host(0)._replace(folder=self.memory)])
        cluster.configure(size, beside=0, **{**SETTINGS, "cold_store": self.memory / "cold", **settings})
        cluster.require("can-drop", "nodes cannot be cut off, which takes root and nft")
        self.recorder = Recorder(cluster, Path(os.environ.get("KESTREL_PEAK_ROWS", self.memory), cluster.name), rate)
        self.adapters = Adapters(cluster, self.recorder)
        self.keys = {
            **self.adapters.keys,
            "gateways": cluster.add_key("gateways", "publish", "--client", f"1-{GATEWAYS}", "--write=all"),
            "service": cluster.add_key(
                "service", "publish-subscribe", "--client", SERVICE_CLIENT, "--read=all", "--write=all"
            ),
            "limited": cluster.add_key("limited", "subscribe", "--topic", 0, "--client", GATEWAYS - 1),
            "relay": cluster.add_key("relay", "relay"),
            "forward": cluster.add_key("forward", "forward"),
        }

    def __enter__(self) -> "Venue":
        cluster, recorder = self.cluster, self.recorder
        cluster.start_founders()
        self.operator = Operator(cluster)
        self.operator.conclude(self.operator.command("add", self.standby), "add", self.standby)
        self.operator.start_standby(self.standby)
        self.relay = self.start_relay()
        self.adapters.start_relay(self.keys["relay"])
        self.copies = [self.start_copy(), self.start_copy()]
        recorder.read("reference", part(events=True), via="AUTO")
        recorder.read("live", live=True)
        recorder.read("topic-through-relay", part(Steps(3), events=True), relay=self.relay_address())
        recorder.read("limited-key", part(Steps(0), Steps(GATEWAYS - 1)), key=self.keys["limited"], node=self.standby)
        for copy in self.copies:
            await_start("a copy of the service", copy)
        self.adapters.start(self.relay_address(), SERVICE_CLIENT, self.keys["service"], self.memory / "snapshots")
        forwarding = cluster.folder / "forwarding.toml"
        forwarding.write_text(f'{cluster.file.read_text()}publish_relay = "{self.relay_address()}"\n')
        recorder.start_load(self.keys["gateways"], forwarding, FORWARDED_CLIENTS[0])
        self.observe_paths("the start")
        return self

    def relay_address(self) -> str:
        return f"127.0.0.1:{self.cluster.first_port + 6 * PORTS_PER_NODE}"

    def start_relay(self) -> Any:
        keys = "--key", self.keys["relay"], "--forward-key", self.keys["forward"]
        return self.cluster.clients.kestrel("relay", "--listen", self.relay_address(), "--threads", 1, *keys)

    def replace_relays(self, down_s: float = 0) -> None:
        for relay in self.relay, self.adapters.relay:
            self.cluster.observe("relay", relay.result(0))
        sleep(down_s)
        self.relay = self.start_relay()
        self.adapters.start_relay(self.keys["relay"])
        for relay in self.relay, self.adapters.relay:
            await_start("a relay", relay)

    def pause_relays(self, seconds: float) -> None:
        for relay in self.relay, self.adapters.relay:
            relay.process.send_signal(signal.SIGSTOP)
        sleep(seconds)
        for relay in self.relay, self.adapters.relay:
            relay.process.send_signal(signal.SIGCONT)

    def start_copy(self) -> Any:
        return self.cluster.clients.java("Tally.java", self.keys["service"], self.memory / "snapshots", *SERVICE_INPUTS)

    def replace_oldest_copy(self) -> None:
        self.cluster.observe("copy of the service", self.copies.pop(0).result(0))
        self.copies.append(self.start_copy())

    def cut_off(self, ids: list[int], seconds: float) -> None:
        """Those nodes can reach nobody over the network, and nobody them. Shared memory still works."""
        for n in ids:
            first_port = self.cluster.first_port + n * PORTS_PER_NODE
            self.cluster.node(n, f"isolate={first_port}-{first_port + PORTS_PER_NODE - 1}")
        sleep(seconds)
        bring_back(self.cluster, ids, "heal")

    def start_backup(self) -> Any:
        return self.cluster.clients.kestrel("backup", "--json", "--to", self.memory / "backup")

    def conclude_backup(self, backup: Any) -> None:
        self.backup_head = observe_head(self.cluster, "backup", backup)

    def observe_paths(self, after: str) -> None:
        """Notes the standby's lag while gateways have time to return to the relay, and then which of them use it."""
        nodes = [node for status in self.cluster.watch(RETURN_S) for node in status["nodes"]]
        lags_ms = [node.get("lag_ms") for node in nodes if node["id"] == self.standby]
        self.cluster.observe("standby", {"after": after, "lags_ms": lags_ms})
        rows = self.cluster.must(self.cluster.clients.run("clients", "--json"), "clients")["lines"]
        relayed = sorted({row["client"] for row in rows if row["via"] == "relay"})
        self.cluster.observe(
            "forwarded gateways", {"after": after, "expected": [*FORWARDED_CLIENTS], "relayed": relayed}
        )

    def __exit__(self, _kind: object, trouble: object, _trace: object) -> None:
        cluster, recorder = self.cluster, self.recorder
        if trouble:  # The steps below may fail too, and would hide it.
            cluster.observe("interrupted", str(trouble))
        recorder.stop_load()
        self.adapters.stop_gateway()
        for n in self.operator.roles:
            recorder.read(f"replay-{n}", node=n)
        self.await_quiet_stream()
        for copy in self.copies:
            cluster.observe("copy of the service", copy.result(0))
        recorder.stop_readers(self.adapters.stop_readers)
        cluster.observe("relay", self.relay.result(0))
        check = cluster.observe("check", recorder.check(recorder.rows))
        if not trouble:
            self.verify(max(interval["highest_position"] for interval in check["intervals"][:-VERIFIED_INTERVALS]))

    def await_quiet_stream(self) -> None:
        """Waits for the service's last outputs, and for the events that follow the gateways' last messages."""
        end = commit_position(self.cluster)
        sleep(SILENCE_S)

        def has_answered_all() -> bool:
            """A snapshot is named after its position, and is written only once its outputs are in the stream."""
            return any(int(path.name.split("-")[2]) >= end for path in self.memory.glob("snapshots/*.snapshot"))

        wait_until(has_answered_all, 60)

    def verify(self, start: int) -> None:
        cluster = self.cluster
        backup = cluster.clients.kestrel("verify", "--backup", self.memory / "backup", "--head", self.backup_head)
        flags = ["--head", seal(cluster), *(() if self.verifies_all else ("--from", start))]
        cluster.observe("closing verify", cluster.clients.run("verify", *flags, seconds=CLOSING_S))
        cluster.observe("verified backup", backup.result(CLOSING_S))


def require_capacity(rate: int) -> None:
    cores, memory_bytes = (need * rate // PEAK_RATE for need in (CORES_AT_PEAK, MEMORY_BYTES_AT_PEAK))
    if len(os.sched_getaffinity(0)) < cores or shutil.disk_usage("/dev/shm").free < memory_bytes:
        raise Skipped(
            f"{rate:,} messages a second take {cores} cores and {memory_bytes // 10**9} GB in /dev/shm;"
            " set KESTREL_PEAK_RATE to run it at a lower rate"
        )
