"""Records the peak's gateways and subscribers in binary rows, and adds what Check.java finds there to the record."""
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from kit import clients
from kit.clients import Program
from kit.cluster import Cluster, Stuck

GATEWAYS = 400
MESSAGES_PER_SENDER_THREAD = 400_000
RETRIES_PER_S = 200
START_S = 60
# The closing replays read the whole stream, most of it from the cold store.
CLOSING_S = 240
# Without the last two flags, the first fail-over would send the programs back to the interpreter.
JAVA_FLAGS = [
    "-Xmx4g",
    "-Xmn512m",
    "-XX:MaxDirectMemorySize=16g",
    "-XX:-UsePerfData",
    "-XX:PerMethodTrapLimit=0",
    "-XX:PerBytecodeTrapLimit=0",
]


class Steps(NamedTuple):
    """A set of evenly spaced topics or client IDs."""

    first: int
    step: int = 1
    size: int = 1

    def numbers(self) -> range:
        return range(self.first, self.first + self.step * self.size, self.step)


NONE = Steps(0, 1, 0)


def part(topics: Steps = NONE, clients: Steps = NONE, events: bool = False, numbered: bool = False) -> str:
    """The text of a Part.java."""
    return "{}/{}/{},{}/{}/{},{},{}".format(*topics, *clients, events, numbered)


class Recorder:
    def __init__(self, cluster: Cluster, rows: Path, rate: int) -> None:
        self.cluster, self.rows, self.rate = cluster, rows, rate
        self.readers: dict[str, Program] = {}
        self.parts: dict[str, str] = {}
        self.class_path = f"{os.environ['KESTREL_JAR']}:{cluster.folder}/classes"
        self.end_position = 0
        rows.mkdir(parents=True)
        compiler = [clients.java().with_name("javac"), "-Xlint:all,-path", "-Werror", "-cp", self.class_path]
        sources = clients.KIT / "Tally.java", *clients.KIT.glob("peak/*.java")
        subprocess.run([*compiler, "-d", cluster.folder / "classes", *sources], check=True)

    def start(self, program: str, **values: object) -> Any:
        java = clients.java(), *clients.JAVA_FLAGS, *JAVA_FLAGS, "-cp", self.class_path
        values.setdefault("folder", self.rows)
        arguments = (f"{name}={value}" for name, value in values.items())
        return self.cluster.clients.start(*java, program, self.cluster.file, *arguments)

    def read(self, name: str, wanted: str = part(), **source: object) -> None:
        """Starts a subscriber. `source` may have a `node` or a `relay`, `via`, and `live` to skip the past.

        One that is `pinned` waits for its relay, where another would turn to the nodes.
        """
        self.parts[name] = wanted
        values: dict[str, object] = {
            "name": name,
            "part": self.parts[name],
            "key": self.cluster.folder / "operator.key",
            "via": "UDP",
        }
        self.readers[name] = self.start("RecordedReader", **{**values, **source})

    def start_load(self, key: Path, forwarding: Path, first_forwarded: int) -> None:
        for name, reader in self.readers.items():
            await_start(name, reader)
        self.load = self.start(
            "Load",
            key=key,
            forwarding=forwarding,
            first_forwarded=first_forwarded,
            gateways=GATEWAYS,
            rate=self.rate,
            threads=3 + self.rate // MESSAGES_PER_SENDER_THREAD,
            retry_every=max(2, self.rate // RETRIES_PER_S),
        )
        await_start("the load", self.load)

    def crash_gateways(self) -> None:
        """Every gateway drops its connection and reopens. The messages that they had in flight are given up."""
        printed = len(self.load.lines())
        if not self.load.send([b"crash"]).await_lines(printed + 1):
            raise Stuck("the gateways had not all reopened within 30 s")

    def stall(self, name: str, seconds: float) -> None:
        began = time.time()
        self.readers[name].process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.cluster.observe("stalled reader", {"name": name, "from": began, "to": time.time()})
        self.readers[name].process.send_signal(signal.SIGCONT)

    def stop_load(self) -> None:
        times = {"began": self.load.lines()[0]["began_ms"] / 1000, "stopped": time.time()}
        self.cluster.observe("load", {**times, "rate": self.rate, "result": self.load.send([b"stop"]).result(60)})

    def stop_readers(self, stop_further_readers: Callable[[int, float], None]) -> None:
        """The reference ends last and furthest, so that it has whatever any other reader got."""
        self.end_position = commit_position(self.cluster)
        others = {name: reader for name, reader in self.readers.items() if name != "reference"}
        for reader in others.values():
            reader.send([b"%d" % self.end_position])
        deadline = time.time() + CLOSING_S
        stop_further_readers(self.end_position, deadline)
        results = results_by(deadline, others)
        reference = self.readers["reference"].send([b"%d" % commit_position(self.cluster)])
        self.cluster.observe("readers", {**results, "reference": reference.result(CLOSING_S)})

    def check(self, rows: Path) -> dict[str, Any]:
        """Runs Check.java on those rows. Only a live reader may start beyond position 0."""
        starts = {name: reader.lines()[0]["position"] for name, reader in self.readers.items() if "live" in name}
        readers = " ".join(f"{name}:{wanted}:{starts.get(name, 0)}" for name, wanted in self.parts.items())
        result = self.start("Check", folder=rows, readers=readers, end=self.end_position).result(CLOSING_S)
        lines = self.cluster.must(result, "checking the rows")["lines"]
        return {
            "violations": {line["violation"]: line for line in lines if "violation" in line},
            "outcomes": {line["outcome"]: line["count"] for line in lines if "outcome" in line},
            "deliveries": {line["reader"]: line["deliveries"] for line in lines if "reader" in line},
            "outputs": sum(line.get("outputs", 0) for line in lines),
            "intervals": [line for line in lines if "from_ms" in line],
        }


def results_by(deadline: float, programs: dict[str, Program]) -> dict[str, Any]:
    return {name: program.result(max(0, deadline - time.time())) for name, program in programs.items()}


def await_start(name: str, program: Program) -> None:
    if not program.await_lines(1, START_S):
        raise Stuck(f"{name} did not start within {START_S} s: {program.result(0)['text'][-500:]}")


def commit_position(cluster: Cluster) -> int:
    return int(cluster.await_status(lambda status: status["leader"] is not None, "there was no leader")["commit"])
