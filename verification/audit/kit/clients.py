"""Runs client programs on this machine, and returns what they printed in the form that records keep."""
import base64
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import recorder

KIT = Path(__file__).resolve().parent.parent
# A dozen client JVMs would leave the nodes of a small machine no time to run, so there they are fewer and cheaper.
IS_SMALL_MACHINE = len(os.sched_getaffinity(0)) < 8
JAVA_FLAGS = [
    "--add-opens",
    "java.base/jdk.internal.misc=ALL-UNNAMED",
    "--add-opens",
    "java.base/java.util.zip=ALL-UNNAMED",
    "--enable-native-access=ALL-UNNAMED",
    "-XX:+UseSerialGC",
    "-Xmx256m",
    "-XX:+ExitOnOutOfMemoryError",
]


class Program:
    """A running program in a process group of its own. Its output goes to files, so it never waits for a reader."""

    def __init__(self, command, environment, folder):
        self.out, self.errors = (tempfile.TemporaryFile("a+b", dir=folder) for _ in range(2))
        self.began = time.time()
        self.process = subprocess.Popen(
            list(map(str, command)),
            env=environment,
            stdin=subprocess.PIPE,
            stdout=self.out,
            stderr=self.errors,
            start_new_session=True,
            bufsize=0,
        )

    def send(self, messages):
        try:
            unsent = b"".join(message + b"\n" for message in messages)
            while unsent:
                unsent = unsent[self.process.stdin.write(unsent) :]
        except BrokenPipeError:
            pass  # Its status and its errors say why.
        return self

    def printed_bytes(self):
        return os.fstat(self.out.fileno()).st_size

    def lines(self):
        """The JSON that it has printed so far."""
        return [abridged(json.loads(line)) for line in contents(self.out).split("\n")[:-1] if line.startswith("{")]

    def await_lines(self, count, seconds=30):
        return recorder.wait_until(lambda: contents(self.out).count("\n") >= count, seconds)

    def result(self, seconds=30):
        """Closes its input and waits. `status` is None if it still ran after that long, and had to be killed."""
        self.process.stdin.close()
        try:
            status = self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            status = None
        self.kill()
        lines = contents(self.out).split("\n")[:-1]
        text = "\n".join([line for line in lines if not line.startswith("{")] + [contents(self.errors)]).strip()
        return {
            "status": status,
            "seconds": round(time.time() - self.began, 1),
            "text": text,
            "lines": self.lines(),
        }

    def kill(self):
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()


def contents(file):
    return os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0).decode(errors="replace")


def abridged(item):
    if "payload" in item:
        item["digest"] = recorder.digest(base64.b64decode(item.pop("payload")))
    return item


class Clients:
    def __init__(self, launcher, prefix, cluster_file):
        self.launcher, self.prefix, self.folder, self.programs = launcher, prefix, cluster_file.parent, []
        self.environment = dict(os.environ, KESTREL=launcher, KESTREL_CLUSTER=str(cluster_file))
        if IS_SMALL_MACHINE:
            self.environment["KESTREL_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"

    def start(self, *command):
        self.programs.append(Program([*self.prefix, *command], self.environment, self.folder))
        return self.programs[-1]

    def kestrel(self, *arguments):
        return self.start(self.launcher, *arguments)

    def run(self, *arguments, seconds=30):
        self.kestrel(*arguments)
        result = self.programs[-1].result(seconds)
        self.programs.pop()
        return result

    def publish(self, client, first, count, *flags, variant=0, scale=1):
        """Each outcome in the result also has the client and the digest of what was sent."""
        messages = [recorder.payload(client, seq, variant, scale) for seq in range(first, first + count)]
        result = self.kestrel("pub", "--json", "--client", client, "--seq", first, *flags).send(messages).result(60)
        for line, message in zip(result["lines"], messages):
            line.update(client=client, digest=recorder.digest(message))
        return result

    def replay(self, *flags, start="start"):
        return self.run("sub", "--json", "--from", start, "--to-end", *flags, seconds=60)

    def gateways(self, seconds, *specifications):
        """Starts Gateways.java: several gateways on one `Kestrel`."""
        return self.java("Gateways.java", seconds, *specifications)

    def java(self, source, *arguments):
        """Starts one of the kit's Java programs, whose first argument is the cluster file."""
        return self.start(
            java(),
            *JAVA_FLAGS,
            "-cp",
            self.environment["KESTREL_JAR"],
            KIT / source,
            self.environment["KESTREL_CLUSTER"],
            *arguments,
        )

    def close(self):
        for program in self.programs:
            program.kill()


def java():
    """Looks for a JDK 25 or newer where the launcher does."""
    homes = [os.environ.get("JAVA_HOME", ""), str(Path(shutil.which("java") or "/bin/java").resolve().parent.parent)]
    for pattern in (
        "/usr/lib/jvm/*",
        "/usr/java/*",
        "/opt/java/*",
        "/opt/*jdk*",
        "~/.sdkman/candidates/java/*",
        "~/.jdks/*",
    ):
        homes += sorted(glob.glob(os.path.expanduser(pattern)))
    for release in (Path(home, "release") for home in homes):
        version = release.is_file() and re.search(r'JAVA_VERSION="(\d+)', release.read_text())
        if version and int(version[1]) >= 25:
            return release.parent / "bin" / "java"
    raise FileNotFoundError("no JDK 25 or newer was found; set JAVA_HOME")
