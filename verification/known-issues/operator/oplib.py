"""A small cluster of real `./kestrel` processes, for the cases in this folder. Run them from a checkout's root."""
import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterable, Optional, Sequence, TypeVar

PORT_BASE = int(os.environ.get("PORT_BASE", "8000"))
CONTROL = "--control" in sys.argv
KESTREL = os.path.abspath("kestrel")
MIB = 1 << 20
FOUNDERS = (0, 1, 2)
SMALL = {"segment": "1MiB", "lanes": "1", "spin": "0", "election_timeout": "200ms"}
ACCEPTED = "The loss is accepted"
Json = dict[str, Any]
Verdict = tuple[bool, str]
T = TypeVar("T")
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1")


class Harness(Exception):
    """The script could not get as far as its question."""


def say(*words: object) -> None:
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(condition: Callable[[], T], seconds: float, gap: float = 0.2) -> T:
    deadline = time.time() + seconds
    while not (value := condition()) and time.time() < deadline:
        time.sleep(gap)
    return value


def need(value: Optional[T], what: str) -> T:
    if not value:
        raise Harness(what)
    return value


@dataclass
class Done:
    code: int
    out: str
    err: str

    @property
    def lines(self) -> list[Json]:
        return [json.loads(line) for line in self.out.splitlines() if line.startswith("{") and line.endswith("}")]

    @property
    def json(self) -> Json:
        return self.lines[-1] if self.lines else {}

    @property
    def head(self) -> str:
        return f"{self.json['position']}:{self.json['head']}"


class Site:
    """Each node has its own cluster file and shared-memory folder, as a host would. `file` is the operator's."""

    def __init__(self, cold: bool = False, program: str = KESTREL, **settings: Any) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="kestrel-"))
        self.shm = Path(tempfile.mkdtemp(prefix="kestrel-", dir=os.environ.get("SHM_BASE", "/dev/shm")))
        self.program = program
        self.nodes: dict[int, subprocess.Popen[Any]] = {}
        self.children: list[subprocess.Popen[Any]] = []
        SITES.append(self)
        self.cold, self.file = self.dir / "cold", self.dir / "cluster.toml"
        self.cold.mkdir()
        self.settings: Json = {**SMALL, **({"cold_store": str(self.cold)} if cold else {}), **settings}
        nodes = [word for n in FOUNDERS for word in ("--node", self.address(n))]
        subprocess.run([program, "init", "--dir", str(self.dir), *nodes], check=True, capture_output=True)
        self.configure("operator", *FOUNDERS)

    def address(self, n: int) -> str:
        return f"127.0.0.1:{PORT_BASE + 20 * n}"

    def file_of(self, host: int | str) -> Path:
        return self.file if host == "operator" else self.dir / f"node-{host}.toml"

    def data(self, n: int) -> Path:
        return self.dir / f"data-{n}"

    def configure(self, *hosts: int | str, **changes: Any) -> None:
        top = self.file.read_text().split("[settings]")[0]
        for host in hosts:
            (self.shm / str(host)).mkdir(exist_ok=True)
            settings = {**self.settings, "shared_memory": str(self.shm / str(host)), **changes}
            lines = [f"{name} = {json.dumps(value)}\n" for name, value in settings.items() if value is not None]
            self.file_of(host).write_text(top + "[settings]\n" + "".join(lines))

    def run(self, *args: object, host: int | str = "operator", text: str = "", seconds: float = 90) -> Done:
        command = [self.program, *map(str, args), "--cluster", str(self.file_of(host))]
        try:
            done = subprocess.run(command, input=text, capture_output=True, text=True, timeout=seconds)
            return Done(done.returncode, done.stdout, done.stderr)
        except subprocess.TimeoutExpired as late:
            return Done(124, (late.stdout or b"").decode(), "timed out")

    def tool(self, *args: object, **how: Any) -> Done:
        """Runs a verb with --json, and prints its answer."""
        done = self.run(*args, "--json", **how)
        words = f"{' '.join(str(arg)[:60] for arg in args)} -> {done.code} {(done.err if done.code else done.out).strip()[-500:]}"
        say(words.replace(f"{self.dir}/", ""))
        return done

    def must(self, *args: object, **how: Any) -> Done:
        done = self.tool(*args, **how)
        need(done.code == 0, f"{args[0]} failed")
        return done

    def found(self) -> "Site":
        for n in FOUNDERS:
            done = self.run("format", "--id", n, "--data", self.data(n), host=n)
            need(done.code == 0, "format failed: " + done.err)
        self.start(*FOUNDERS)
        need(self.healthy(), "the cluster did not start")
        return self

    def start(self, *ids: int, flags: Sequence[str] = ()) -> None:
        for n in ids:
            with open(self.dir / f"node-{n}.log", "w") as log:
                command = [self.program, "node", "--cluster", str(self.file_of(n)), "--id", str(n), "--data", str(self.data(n)), *flags]
                self.nodes[n] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.children.append(self.nodes[n])

    def log(self, n: int) -> str:
        """Since the node's last start."""
        return (self.dir / f"node-{n}.log").read_text(errors="replace")

    def show_logs(self, count: int = 8) -> None:
        for n in self.nodes:
            lines = [line[:450] for line in self.log(n).splitlines() if "other settings" not in line]
            print(f"--- node {n}, {'running' if self.alive(n) else 'ended'}", *lines[-count:], sep="\n", flush=True)

    def alive(self, n: int) -> bool:
        return self.nodes[n].poll() is None

    def stop(self, *ids: int, sig: int = signal.SIGTERM) -> None:
        for n in ids:
            self.nodes[n].send_signal(sig)
        for n in ids:
            self.nodes[n].wait(30)

    def lose(self, *ids: int) -> None:
        """Those hosts are gone, with their disks and their memory."""
        self.stop(*ids, sig=signal.SIGKILL)
        for n in ids:
            shutil.rmtree(self.data(n), ignore_errors=True)
            shutil.rmtree(self.shm / str(n))
            (self.shm / str(n)).mkdir()

    def healthy(self, seconds: float = 40, ids: Sequence[int] = FOUNDERS) -> bool:
        def look() -> bool:
            status = self.run("status", "--json").json
            level = [node["id"] for node in status.get("nodes", [])
                     if node["role"] in ("leader", "follower", "standby") and not node.get("catch_up_ms")]
            return status.get("leader") is not None and set(ids) <= set(level)
        return until(look, seconds)

    def roll(self, ids: Sequence[int] = FOUNDERS) -> None:
        for n in ids:
            self.stop(n)
            self.start(n)
            need(self.healthy(ids=ids), "a rolling restart failed")

    def restore(self, n: int, source: object, *args: object) -> Done:
        return self.must("restore", "--from", source, "--id", n, "--data", self.data(n), *args, host=n)

    def accepted(self, n: int, seconds: float = 40) -> bool:
        until(lambda: ACCEPTED in self.log(n) or not self.alive(n), seconds)
        return ACCEPTED in self.log(n)

    def pub(self, client: int, texts: Sequence[str], *args: object) -> list[Json]:
        done = self.run("pub", "--client", client, "--json", *args, text="".join(text + "\n" for text in texts))
        return [dict(outcome, text=text) for outcome, text in zip(done.lines, texts)]

    def fill(self, client: int, count: int, size: int = 8000, tag: str = "m") -> list[Json]:
        """Publishes, and returns the acknowledgments. 128 messages of the default size fill a small segment."""
        acks = self.pub(client, [f"{tag}-{i}-".ljust(size, "x") for i in range(count)], "--timeout", "60s")
        need(len(acks) == count and all(ack["outcome"] == "sequenced" for ack in acks), "publishing failed")
        return acks

    def trickle(self, client: int, seconds: float = 60) -> tuple[subprocess.Popen[str], list[Json]]:
        """Publishes small messages in the background. The list grows by each acknowledgment."""
        process = subprocess.Popen([self.program, "pub", "--client", str(client), "--json", "--cluster", str(self.file)],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.children.append(process)
        acks: list[Json] = []

        def write() -> None:
            try:
                for seq in range(1, int(seconds * 1000)):
                    print(f"live-{seq}", file=process.stdin, flush=True)
                    time.sleep(0.001)
            except OSError:
                pass

        def read() -> None:
            for line in process.stdout or ():
                if line.endswith("}\n") and (ack := json.loads(line))["outcome"] == "sequenced":
                    acks.append(dict(ack, text=f"live-{ack['seq']}"))

        for work in (write, read):
            threading.Thread(target=work, daemon=True).start()
        need(until(lambda: len(acks) > 200, 20), "the publisher did not start")
        return process, acks

    def read(self, *args: object, start: object = "start", **how: Any) -> tuple[list[Json], Done]:
        done = self.run("sub", "--from", start, "--to-end", "--json", *args, **how)
        return [dict(line, text=base64.b64decode(line["payload"]).decode()) for line in done.lines if "payload" in line], done

    def close(self) -> None:
        if os.environ.get("SHOW_LOGS"):
            self.show_logs(int(os.environ["SHOW_LOGS"]))
        for process in self.children:
            process.kill()
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
        shutil.rmtree(self.shm, ignore_errors=True)


SITES: list[Site] = []


def missing(acks: Iterable[Json], stream: Iterable[Json]) -> list[Json]:
    """The acknowledged messages that are not at their positions."""
    at = {message["position"]: message["text"] for message in stream}
    return [ack for ack in acks if at.get(ack["position"]) != ack["text"]]


def main(scenario: Callable[[], Verdict]) -> None:
    """The scenario returns whether the bug showed, and a sentence."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, verdict = scenario()
        code, verdict = (1, "BUG: " + verdict) if shown else (0, "OK: " + verdict)
    except Exception as failure:
        if not isinstance(failure, Harness):
            traceback.print_exc()
        code, verdict = 2, f"HARNESS FAILED: {failure!r}"
    finally:
        for site in SITES:
            site.close()
    print(verdict, flush=True)
    sys.exit(code)
