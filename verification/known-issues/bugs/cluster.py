"""A small cluster of real `./kestrel` processes, for the cases in this folder. Run them from a checkout's root."""
import base64
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, Self, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
# Whether the bug showed, and a sentence that says what was seen.
Verdict = tuple[bool, str]

HERE = Path(__file__).resolve().parent
PORT_BASE = int(os.environ.get("PORT_BASE", "8000"))
CONTROL = "--control" in sys.argv
KESTREL = os.path.abspath("kestrel")
MIB = 1 << 20
SMALL: dict[str, object] = {"segment": "1MiB", "lanes": "1", "spin": "0", "election_timeout": "200ms"}
CLUSTERS: list["Cluster"] = []

os.environ.setdefault("KESTREL_JAVA_OPTS", "-XX:ActiveProcessorCount=4 -Xms96m -XX:-AlwaysPreTouch")


class Harness(Exception):
    """The case could not get as far as its question."""


def say(*words: object) -> None:
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(condition: Callable[[], T], seconds: float, gap: float = 0.2) -> T:
    """The condition's first true value, or its last."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(gap)
    return value


def need(value: T | None, what: str) -> T:
    if not value:
        raise Harness(what)
    return value


def java() -> list[str]:
    """The command of a JVM that has the checkout's jar on its class path."""
    for home in [os.environ.get("JAVA_HOME", ""), *sorted(glob.glob("/usr/lib/jvm/*"))]:
        release = Path(home, "release")
        version = re.search(r'JAVA_VERSION="(\d+)', release.read_text()) if release.is_file() else None
        if version and int(version[1]) >= 25:
            opens = [f"--add-opens=java.base/{name}=ALL-UNNAMED" for name in ("jdk.internal.misc", "java.util.zip")]
            jar = os.environ.get("KESTREL_JAR") or os.path.abspath("target/run/kestrel.jar")
            return [home + "/bin/java", "-XX:+UseSerialGC", *opens, "--enable-native-access=ALL-UNNAMED", "-cp", jar]
    raise Harness("there is no JDK 25")


def fetch(url: str) -> str | None:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=3) as page:
            return str(page.read().decode())
    except OSError:
        return None


@dataclass
class Ran:
    """A command that has ended."""

    code: int
    out: str
    err: str

    def lines(self) -> list[Json]:
        return [json.loads(line) for line in self.out.splitlines() if line.endswith("}")]

    def messages(self) -> list[Json]:
        return [dict(line, text=text(line)) for line in self.lines() if "payload" in line]

    def last_words(self) -> str:
        return ((self.code and self.err.strip()) or self.out.strip()).rpartition("\n")[2]


class Program:
    """A running program, whose lines of JSON are collected."""

    def __init__(self, command: Sequence[object]):
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(list(map(str, command)), stdin=pipe, stdout=pipe, stderr=pipe, text=True)
        self.lines: list[Json] = []
        self.errors: list[str] = []
        for output in (self.process.stdout, self.process.stderr):
            threading.Thread(target=self._collect, args=(output,), daemon=True).start()

    def _collect(self, output: Iterable[str]) -> None:
        for line in output:
            try:
                self.lines.append(json.loads(line))
            except ValueError:
                self.errors.append(line)

    def send(self, lines: Iterable[str]) -> None:
        try:
            print(*lines, sep="\n", file=self.process.stdin, flush=True)
        except (BrokenPipeError, ValueError):
            pass

    def ask(self, lines: list[str], seconds: float = 20, gap: float = 0.05) -> list[Json]:
        """Gives `kestrel pub` those lines, and returns their outcomes."""
        first = len(self.lines)
        self.send(lines)
        until(lambda: len(self.lines) >= first + len(lines) or self.ended(), seconds, gap)
        return [dict(outcome, text=line) for outcome, line in zip(self.lines[first:], lines)]

    def messages(self) -> list[Json]:
        return [line for line in list(self.lines) if "payload" in line]

    def ended(self) -> bool:
        return self.process.poll() is not None

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


class Cluster:
    """Three founders. Each node has its own cluster file and shared-memory folder, as a host would."""

    def __init__(self, cold: bool = False, offset: int = 0, **settings: object):
        self.port = PORT_BASE + offset
        # What the nodes are started with.
        self.launcher = [KESTREL]
        self.dir = Path(tempfile.mkdtemp(prefix="kestrel-"))
        self.shm = Path(tempfile.mkdtemp(prefix="kestrel-", dir="/dev/shm"))
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.children: list[subprocess.Popen[Any]] = []
        CLUSTERS.append(self)
        self.cold = self.dir / "cold"
        self.cold.mkdir()
        self.settings: dict[str, object] = {**SMALL, **settings}
        if cold:
            self.settings["cold_store"] = str(self.cold)
        self.file = self.dir / "cluster.toml"
        founders = [f"--node={self.address(n)}" for n in range(3)]
        subprocess.run([KESTREL, "init", "--dir", self.dir, *founders], stdout=subprocess.DEVNULL, check=True)
        self.write_file(self.file, "client", self.head())
        self.hand_out_file(0, 1, 2)

    def address(self, n: int) -> str:
        return f"127.0.0.1:{self.port + 20 * n}"

    def data(self, n: int) -> Path:
        return self.dir / f"data-{n}"

    def node_file(self, n: int) -> Path:
        return self.dir / f"node-{n}.toml"

    def head(self) -> str:
        """The top of the operator's cluster file, whose `added` the member verbs keep up to date."""
        return self.file.read_text().split("[settings]")[0]

    def write_file(self, path: Path, host: str, head: str) -> Path:
        (self.shm / host).mkdir(exist_ok=True)
        settings: dict[str, object] = {**self.settings, "shared_memory": str(self.shm / host)}
        path.write_text(head + "[settings]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        return path

    def hand_out_file(self, *ids: int, head: str | None = None) -> None:
        for n in ids:
            self.write_file(self.node_file(n), str(n), head or self.head())

    def log(self, n: int) -> str:
        """Since the node's last start."""
        return (self.dir / f"node-{n}.log").read_text(errors="replace")

    def run(self, *words: object, stdin: str = "", timeout: float = 90, file: Path | None = None) -> Ran:
        command = [KESTREL, *map(str, words), "--cluster", str(file or self.file)]
        try:
            done = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=timeout)
            return Ran(done.returncode, done.stdout, done.stderr)
        except subprocess.TimeoutExpired as late:
            return Ran(124, (late.stdout or b"").decode(), "timed out")

    def must(self, *words: object, file: Path | None = None) -> Json:
        ran = self.run(*words, "--json", file=file)
        need(ran.code == 0, f"{words[0]} failed: {ran.last_words()}")
        return (ran.lines() or [{}])[-1]

    def key(self, name: str, role: str, *flags: object) -> Path:
        path = self.dir / f"{name}.key"
        self.must("key", "add", "--role", role, "--out", path, *flags)
        return path

    def spawn(self, *command: object) -> Program:
        program = Program(command)
        self.children.append(program.process)
        return program

    def client(self, *words: object) -> Program:
        return self.spawn(KESTREL, *words, "--json", "--cluster", self.file)

    def preload(self, source: str, **environment: object) -> None:
        """Builds that C file of this folder into the nodes that are started from now on."""
        library = self.dir / "preloaded.so"
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, HERE / source], check=True)
        self.launcher = ["env", f"LD_PRELOAD={library}", *(f"{k}={v}" for k, v in environment.items()), KESTREL]

    def found(self) -> Self:
        for n in range(3):
            self.must("format", "--id", n, "--data", self.data(n), file=self.node_file(n))
        self.start(0, 1, 2)
        need(self.healthy(60), "the cluster did not start")
        return self

    def on(self, n: int) -> list[str]:
        """What makes a command run on that node's host."""
        return []

    def start(self, *hosts: int, flags: Sequence[str] = (), node_id: int | None = None) -> None:
        """A node's ID is its host's number, unless another is given."""
        for n in hosts:
            words = ["node", f"--cluster={self.node_file(n)}", f"--id={node_id or n}", f"--data={self.data(n)}"]
            with (self.dir / f"node-{n}.log").open("w") as log:
                command = [*self.on(n), *self.launcher, *words, *flags]
                self.nodes[n] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.children.append(self.nodes[n])

    def add_standby(self, n: int) -> None:
        need(self.must("member", "add", self.address(n))["id"] == n, "the standby has another ID")
        self.hand_out_file(*self.nodes, n)
        self.start(n)

    def change_stores(self, **settings: object) -> None:
        """The manual's steps for adding an empty store."""
        self.settings.update(settings)
        self.write_file(self.file, "client", self.head())
        self.hand_out_file(0, 1, 2)
        self.must("claim-store", "--empty")
        for n in range(3):
            self.stop(n)
            self.start(n)
            time.sleep(1)
            need(self.healthy(), f"node {n} did not return")

    def start_relay(self, *flags: object) -> tuple[Program, str]:
        """With one thread, on a host of its own. Returns it and its address."""
        address, file = f"127.0.0.1:{self.port + 200}", self.write_file(self.dir / "relay.toml", "relay", self.head())
        key = self.key("relay", "relay")
        relay = self.spawn(
            KESTREL, "relay", "--cluster", file, "--listen", address, "--key", key, "--threads=1", *flags
        )
        need(until(lambda: fetch(f"http://{address}/ready") is not None, 60), "the relay did not start")
        return relay, address

    def alive(self, n: int) -> bool:
        return self.nodes[n].poll() is None

    def stop(self, *ids: int, how: int = signal.SIGTERM) -> None:
        for n in ids:
            self.nodes[n].send_signal(how)
        until(lambda: not any(map(self.alive, ids)), 30, 0.05)
        for n in ids:
            self.nodes[n].kill()
            self.nodes[n].wait()

    def kill(self, *ids: int) -> None:
        self.stop(*ids, how=signal.SIGKILL)

    def reboot(self, *ids: int) -> None:
        """Kills those nodes, and removes their shared memory."""
        self.kill(*ids)
        for n in ids:
            shutil.rmtree(self.shm / str(n))
            (self.shm / str(n)).mkdir()

    def wipe(self, *ids: int) -> None:
        for n in ids:
            shutil.rmtree(self.data(n))

    def lose(self, *ids: int) -> None:
        """Those hosts reboot with empty disks."""
        self.reboot(*ids)
        self.wipe(*ids)

    def snapshot_volumes(self, *ids: int) -> None:
        """Stops the founders, copies those folders, and starts the founders again."""
        self.stop(0, 1, 2)
        for n in ids:
            subprocess.run(["cp", "-a", self.data(n), self.dir / f"snapshot-{n}"], check=True)
            subprocess.run(["cp", "-al", self.data(n), self.dir / f"inodes-{n}"], check=True)
        self.start(0, 1, 2)
        time.sleep(1)
        need(self.healthy(), "the cluster did not start again")

    def power_cut(self, rolled_back: Iterable[int]) -> None:
        """Those folders go back as a volume's snapshot would: the same inodes, with their old names and contents."""
        self.reboot(*self.nodes)
        for n in rolled_back:
            now, old = self.data(n), self.dir / f"snapshot-{n}"
            for name in files_in(now):
                (now / name).unlink()
            for name in files_in(old):
                (self.dir / f"inodes-{n}" / name).rename(now / name)
                subprocess.run(["cp", "--preserve=timestamps", old / name, now / name], check=True)

    def status(self) -> Json:
        return (self.run("status", "--json").lines() or [{"leader": None, "nodes": []}])[0]

    def healthy(self, seconds: float = 40, ids: Sequence[int] | None = None) -> bool:
        """The runbook's test: a leader, and no node that is recovering, unreachable or catching up."""

        def is_level(node: Json) -> bool:
            is_late = node.get("catch_up_ms") or node.get("unproven_bytes") or (node.get("lag_ms") or 0) >= 1000
            return node["role"] in ("leader", "follower", "standby") and node.get("disk") == "intact" and not is_late

        def look() -> bool:
            status = self.status()
            nodes = [node for node in status["nodes"] if ids is None or node["id"] in ids]
            return status["leader"] is not None and all(map(is_level, nodes))

        return until(look, seconds)

    def find_leader(self, seconds: float = 20) -> int | None:
        found = until(lambda: {self.status()["leader"]} - {None}, seconds)
        return int(found.pop()) if found else None

    def leader(self) -> int:
        leader = self.find_leader()
        if leader is None:
            raise Harness("nobody leads")
        return leader

    def metrics(self, n: int) -> dict[str, float]:
        """Without the prefix of their names, and empty if the node does not answer."""
        page = fetch(f"http://{self.address(n)}/metrics") or ""
        return {name: float(value) for name, value in re.findall(r"^kestrel_(.+) (\S+)$", page, re.M)}

    def pub(self, client: int, lines: list[str], *flags: object, timeout: float = 90) -> list[Json]:
        ran = self.run("pub", "--client", client, "--json", *flags, stdin="\n".join(lines) + "\n", timeout=timeout)
        return [dict(outcome, text=line) for outcome, line in zip(ran.lines(), lines)]

    def fill(self, client: int, count: int, size: int = 100, tag: str = "m") -> list[Json]:
        """Publishes, and returns the acknowledgments. All must be sequenced."""
        acks = self.pub(client, [f"{tag}-{i}-".ljust(size, "x") for i in range(count)], "--timeout=20s")
        need(len(acks) == count and all_sequenced(acks), "publishing failed")
        return acks

    def fill_segments(self, client: int, segments: float) -> list[Json]:
        return self.fill(client, int(segments * 125), size=8000)

    def replay(self, *flags: object, timeout: float = 90) -> Ran:
        return self.run("sub", "--from=start", "--to-end", "--json", *flags, timeout=timeout)

    def missing(self, acks: list[Json]) -> list[Json]:
        return missing(acks, self.replay().messages())

    def close(self) -> None:
        for process in self.children:
            process.kill()
        for process in self.children:
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
        shutil.rmtree(self.shm, ignore_errors=True)
        CLUSTERS.remove(self)


def files_in(folder: Path) -> list[Path]:
    return [path.relative_to(folder) for path in folder.rglob("*") if path.is_file()]


def text(message: Json) -> str:
    return base64.b64decode(message["payload"]).decode(errors="replace")


def all_sequenced(outcomes: list[Json]) -> bool:
    return bool(outcomes) and all(outcome["outcome"] == "sequenced" for outcome in outcomes)


def missing(acks: list[Json], stream: list[Json]) -> list[Json]:
    """The acknowledged messages that are not at their positions."""
    at = {message["position"]: message["text"] for message in stream}
    return [ack for ack in acks if at.get(ack["position"]) != ack["text"]]


def main(scenario: Callable[[], Verdict]) -> NoReturn:
    """Exits with 1 if the bug shows, 0 if the promise holds, and 2 if the case cannot tell."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, sentence = scenario()
        code, sentence = (1, "BUG: " + sentence) if shown else (0, "OK: " + sentence)
    except Exception as failure:
        traceback.print_exc()
        code, sentence = 2, f"HARNESS FAILED: {failure}"
    finally:
        for cluster in list(CLUSTERS):
            cluster.close()
    print(sentence, flush=True)
    sys.exit(code)
