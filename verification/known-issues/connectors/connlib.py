"""A small cluster of real `./kestrel` processes, for the cases in this folder. Run them from a checkout's root."""
from __future__ import annotations

import base64, json, os, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback
from typing import Any, Callable, Iterable, NoReturn, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
PORT_BASE = int(os.environ.get("PORT_BASE", "9000"))
CONTROL = "--control" in sys.argv
KESTREL = os.path.abspath("kestrel")
HERE = os.path.dirname(os.path.abspath(__file__))
SMALL = {"segment": "1MiB", "lanes": "1", "spin": "0", "election_timeout": "200ms"}
os.environ.setdefault("KESTREL_JAVA_OPTS", "-XX:ActiveProcessorCount=2 -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1")
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1")
CLUSTERS: list[Cluster] = []


class Harness(Exception):
    """The script could not get as far as its question."""


def say(*words: object) -> None:
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(condition: Callable[[], T], seconds: float, gap: float = 0.1) -> T:
    deadline = time.time() + seconds
    while True:
        value = condition()
        if value or time.time() > deadline:
            return value
        time.sleep(gap)


def need(value: T, what: str) -> T:
    if not value:
        raise Harness(what)
    return value


def payload(message: Json) -> bytes:
    return base64.b64decode(message["payload"])


class Program:
    """A running program whose JSON lines and other output are collected."""

    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.lines: list[Json] = []
        self.errors: list[str] = []
        self.threads = [threading.Thread(target=self._read, args=(pipe,), daemon=True) for pipe in (self.process.stdout, self.process.stderr)]
        for thread in self.threads:
            thread.start()

    def _read(self, pipe: Iterable[str]) -> None:
        for line in pipe:
            try:
                self.lines.append(dict(json.loads(line), seen=time.time()))
            except (ValueError, TypeError):
                self.errors.append(line.rstrip())

    def send(self, *lines: str) -> None:
        assert self.process.stdin
        try:
            self.process.stdin.write("".join(line + "\n" for line in lines))
            self.process.stdin.flush()
        except (BrokenPipeError, ValueError):
            pass

    def said(self, words: str) -> list[str]:
        return [line for line in list(self.errors) if words in line]

    def ended(self) -> bool:
        return self.process.poll() is not None and not any(thread.is_alive() for thread in self.threads)

    def send_signal(self, number: int) -> None:
        self.process.send_signal(number)

    def stop(self, number: int = signal.SIGKILL) -> None:
        self.send_signal(number)
        self.process.wait(40)


class Cluster:
    """Three nodes. Each host, named by any word, has its own cluster file and shared-memory folder; node n is on host n."""

    def __init__(self, settings: dict[str, str] | None = None, base: dict[str, str] = SMALL, offset: int = 0, names: list[str] | None = None) -> None:
        self.port = PORT_BASE + offset
        self.dir = tempfile.mkdtemp(prefix="kestrel-")
        self.shm = tempfile.mkdtemp(prefix="kestrel-", dir=os.environ.get("SHM_BASE", "/dev/shm"))
        self.nodes: dict[int, Program] = {}
        self.children: list[Program] = []
        CLUSTERS.append(self)
        self.settings = {**base, **(settings or {})}
        nodes = [word for n in range(3) for word in ("--node", "%s:%d" % (names[n] if names else "127.0.0.1", self.port + 20 * n))]
        subprocess.run([KESTREL, "init", "--dir", self.dir, *nodes], check=True, capture_output=True)
        self.head = open(self.dir + "/cluster.toml").read().split("[settings]")[0]
        self.file = self.host("client")

    def address(self, offset: int) -> str:
        return "127.0.0.1:%d" % (self.port + offset)

    def host(self, name: object, **changes: str) -> str:
        """That host's cluster file. It is written at first, and again with any changes."""
        path, memory = "%s/host-%s.toml" % (self.dir, name), "%s/%s" % (self.shm, name)
        os.makedirs(memory, exist_ok=True)
        if changes or not os.path.exists(path):
            with open(path, "w") as out:
                out.write(self.head + "[settings]\n")
                out.writelines('%s = "%s"\n' % item for item in {**self.settings, "shared_memory": memory, **changes}.items())
        return path

    def command(self, *args: object, file: str | None = None) -> list[str]:
        return [KESTREL, *map(str, args), "--cluster", file or self.file]

    def run(self, *args: object, input: str = "", check: bool = True, file: str | None = None) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(self.command(*args, file=file), input=input, capture_output=True, text=True, timeout=90)
        need(not check or done.returncode == 0, "%s failed: %s" % (args[0], done.stderr.strip()))
        return done

    def spawn(self, command: list[str]) -> Program:
        program = Program(command)
        self.children.append(program)
        return program

    def client(self, *args: object, file: str | None = None) -> Program:
        return self.spawn(self.command(*args, "--json", file=file))

    def start(self, n: int) -> None:
        self.nodes[n] = self.client("node", "--id", n, "--data", "%s/data-%d" % (self.dir, n), file=self.host(n))

    def found(self) -> Cluster:
        for n in range(3):
            self.run("format", "--id", n, "--data", "%s/data-%d" % (self.dir, n), file=self.host(n))
        for n in range(3):
            self.start(n)
        need(self.healthy(), "the cluster did not start: %s" % self.nodes[0].errors[-3:])
        return self

    def status(self) -> Json:
        try:
            return dict(json.loads(self.run("status", "--json", check=False).stdout))
        except ValueError:
            return {"leader": None, "nodes": []}

    def healthy(self, seconds: float = 60) -> bool:
        def look() -> bool:
            status = self.status()
            return status["leader"] is not None and all(n["role"] in ("leader", "follower") and not n.get("catch_up_ms") for n in status["nodes"])
        return until(look, seconds)

    def key(self, name: str, *args: object) -> str:
        path = "%s/%s.key" % (self.dir, name)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        self.run("key", "add", *args, "--out", path)
        return path

    def pub(self, client: int, lines: Iterable[str], *args: object, check: bool = True) -> list[Json]:
        done = self.run("pub", "--client", client, "--json", *args, input="".join(line + "\n" for line in lines), check=check)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def read(self, *args: object) -> list[Json]:
        return [json.loads(line) for line in self.run("sub", "--from", "start", "--to-end", "--json", *args).stdout.splitlines()]

    def java(self, name: str, *flags: str) -> list[str]:
        """The command that runs NAME.java of this folder."""
        tools, jar = os.environ["JAVA_HOME"] + "/bin/", os.environ.get("KESTREL_JAR") or os.path.abspath("target/run/kestrel.jar")
        main_class = os.path.basename(name)
        if not os.path.exists("%s/%s.class" % (self.dir, main_class)):
            done = subprocess.run([tools + "javac", "-proc:none", "-cp", jar, "-d", self.dir, os.path.join(HERE, name + ".java")], capture_output=True, text=True)
            need(done.returncode == 0, "javac: " + done.stderr)
        return [tools + "java", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", *flags,
                "--add-opens", "java.base/jdk.internal.misc=ALL-UNNAMED", "--add-opens", "java.base/java.util.zip=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED", "-cp", jar + ":" + self.dir, main_class]

    def close(self) -> None:
        for child in self.children:
            child.process.kill()
        for child in self.children:
            child.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
        shutil.rmtree(self.shm, ignore_errors=True)
        CLUSTERS.remove(self)


class Soup:
    """One SoupBinTCP connection, which has sent its Login Request."""

    def __init__(self, port: int, user: str, password: str, session: object, number: object, timeout: float = 15) -> None:
        self.link = socket.create_connection(("127.0.0.1", port), timeout=timeout)
        self.incoming = self.link.makefile("rb")
        self.send(f"L{user:<6}{password:<10}{session!s:>10}{number!s:>20}".encode())

    def send(self, packet: bytes) -> None:
        self.link.sendall(struct.pack(">H", len(packet)) + packet)

    def next(self) -> bytes:
        """The next packet that is no heartbeat, with its type; empty at the end."""
        while len(header := self.incoming.read(2)) == 2:
            length = struct.unpack(">H", header)[0]
            packet = self.incoming.read(length)
            if packet != b"H":
                return packet if len(packet) == length else b""
        return b""

    def close(self) -> None:
        self.incoming.close()
        self.link.close()


def main(scenario: Callable[[], tuple[bool, str]]) -> NoReturn:
    """The scenario returns whether the bug showed, and a sentence."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, verdict = scenario()
        code, verdict = (1, "BUG: " + verdict) if shown else (0, "OK: " + verdict)
    except Harness as failure:
        code, verdict = 2, "HARNESS FAILED: %s" % failure
    except Exception as failure:
        traceback.print_exc()
        code, verdict = 2, "HARNESS FAILED: %r" % failure
    finally:
        for cluster in list(CLUSTERS):
            cluster.close()
    print(verdict, flush=True)
    sys.exit(code)
