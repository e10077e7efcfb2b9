"""Loads a cluster through `kestrel pub` and `kestrel sub`, and writes down all that they send and get back.

The environment names the launcher (KESTREL) and the cluster file (KESTREL_CLUSTER). record.py describes the files.
"""
import base64
import collections
import hashlib
import json
import multiprocessing
import os
import random
import select
import signal
import subprocess
import time

from kit.parts import Part
from kit.record import Record

FILLER = random.Random(1).randbytes(1 << 18).replace(b"\n", b"n").replace(b"\r", b"r")
# Cumulative share, and the least and greatest size in bytes. The mean is about 270.
SIZES = [
    (0.01, 1, 16),
    (0.86, 40, 200),
    (0.99, 200, 1400),
    (0.9995, 1400, 8000),
    (0.9999, 8000, 65526),
    (1, 65526, 65526),
]
STREAM_EVENTS = "opened", "closed", "silent", "time"
MAX_UNANSWERED = 4000
DEFAULT_TIMEOUT_S = 5
PATIENT_TIMEOUT_S = 300
LONGEST_LOAD_S = 3600
processes = multiprocessing.get_context("fork")


def digest(message, topic=None):
    return hashlib.blake2b(message, digest_size=8).hexdigest() + ("" if topic is None else f"@{topic}")


def payload(client, seq, variant=0, scale=1):
    head = b"%d:%d:%d:" % (variant, seq, client)
    chance = int.from_bytes(hashlib.blake2b(head, digest_size=12).digest(), "big")
    low, high = next((low, high) for share, low, high in SIZES if (chance & 0xFFFFF) / 0x100000 < share)
    size = min(65526, (low + (chance >> 20) % (high - low + 1)) * scale)
    at = (chance >> 60) % (1 << 17)
    return (head + FILLER[at : at + size])[:size]


def spawn(folder, name, *arguments, **pipes):
    command = [os.environ.get("KESTREL", "kestrel"), *map(str, arguments), "--json"]
    with open(folder / f"stderr-{name}", "ab") as errors:
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, **pipes)


class Gateway:
    """One client ID. After a failure it starts `pub` again, a little before the first number not known to be in.

    A number whose every copy was refused is sent again with other bytes, so that a refused copy in the stream shows.
    A restless gateway is also killed every 5 to 15 s with messages in flight.
    """

    def __init__(self, folder, client, rate, timeout_s, restless, scale, topic, key):
        self.folder, self.client, self.rate, self.timeout_s, self.topic = folder, client, rate, timeout_s, topic
        self.restless, self.scale, self.key, self.random = restless, scale, key, random.Random(client)
        self.variants, self.maybe_in, self.acknowledged = collections.Counter(), set(), set()
        self.waiting, self.feeding, self.log = collections.deque(), True, None

    def run(self):
        first_open, deadline = 1, time.time() + LONGEST_LOAD_S
        with open(self.folder / f"pub-{self.client}", "w") as self.log:
            while not (self.folder / "stop").exists() and time.time() < deadline:
                self.run_process(max(1, first_open - self.random.randrange(1, 60)), deadline)
                while first_open in self.acknowledged:
                    first_open += 1
                time.sleep(0.3)

    def run_process(self, seq, deadline):
        restart = self.folder / f"restart-pub-{self.client}"
        restart.unlink(missing_ok=True)
        process = spawn(
            self.folder,
            f"pub-{self.client}",
            "pub",
            "--client",
            self.client,
            "--seq",
            seq,
            "--timeout",
            f"{self.timeout_s}s",
            *([] if self.topic is None else ["--topic", self.topic]),
            *([] if self.key is None else ["--key", self.key]),
            stdin=subprocess.PIPE,
        )
        os.set_blocking(process.stdin.fileno(), False)
        self.feeding, unsent, unread, due = True, b"", b"", time.time()
        self.log.write(f"B {due:.4f} {self.timeout_s}\n")
        kill_at = due + self.random.uniform(5, 15) if self.restless else deadline
        while True:
            now = time.time()
            due = max(due, now - 0.1)
            while self.feeding and due <= now and len(self.waiting) < MAX_UNANSWERED and len(unsent) < 65536:
                unsent += self.offer(seq, now) + b"\n"
                seq += 1
                bursting = (int(now) + self.client) % 7 == 0
                due += self.random.expovariate(self.rate * (4 if bursting else 0.5))
            unsent = self.write(process, unsent)
            if now > kill_at:
                process.kill()
            self.feeding = self.feeding and now <= kill_at and not ((self.folder / "stop").exists() or restart.exists())
            if not self.feeding and not unsent:
                process.stdin.close()
            if select.select([process.stdout], [], [], min(0.05, max(0.002, due - now)))[0]:
                chunk = os.read(process.stdout.fileno(), 1 << 16)
                if not chunk:
                    break
                *lines, unread = (unread + chunk).split(b"\n")
                for line in lines:
                    self.on_answer(json.loads(line))
            self.log.flush()
        self.maybe_in.update(self.waiting)
        self.waiting.clear()
        self.log.write(f"E {time.time():.4f} {process.wait()}\n")

    def offer(self, seq, now):
        message = payload(self.client, seq, self.variants[seq], self.scale)
        self.log.write(f"S {now:.4f} {seq} {digest(message, self.topic)}\n")
        self.waiting.append(seq)
        return message

    def write(self, process, unsent):
        """Returns what the pipe did not take."""
        try:
            return unsent[os.write(process.stdin.fileno(), unsent) :] if unsent else b""
        except BlockingIOError:
            return unsent
        except BrokenPipeError:
            self.feeding = False
            return b""

    def on_answer(self, answer):
        seq, outcome = self.waiting.popleft(), answer["outcome"]
        self.log.write(
            f"O {time.time():.4f} {answer['seq']} {outcome} {answer.get('position')} "
            f"{answer.get('duplicate')} {answer.get('reason', '')}\n"
        )
        if outcome == "sequenced":
            self.acknowledged.add(seq)
            return
        self.feeding = False
        if outcome == "unknown":
            self.maybe_in.add(seq)
        elif seq not in self.maybe_in and seq not in self.acknowledged:
            self.variants[seq] += 1


def read(folder, name, start, *flags):
    """Records one subscriber. That is one run of `kestrel sub`, and one more for each `restart_clients`."""
    restart = folder / f"restart-{name}"
    with open(folder / name, "w") as log:
        log.write(f"B {time.time():.4f} {start}\n")
        status = read_once(folder, name, log, ["--from", start, *flags])
        while restart.exists():
            restart.unlink()
            last = last_position(folder / name)
            status = read_once(folder, name, log, ["--from", last, *flags], recorded_position=last)
        log.write(f"E {time.time():.4f} {status}\n")


def read_once(folder, name, log, flags, recorded_position=None):
    """Returns the exit status of `sub`. The first copy of the message at `recorded_position` is left out."""
    process, unread = spawn(folder, name, "sub", *flags), b""
    (folder / f"pid-{name}").write_text(str(process.pid))
    while chunk := os.read(process.stdout.fileno(), 1 << 16):
        *lines, unread = (unread + chunk).split(b"\n")
        for item in map(json.loads, lines):
            if item.get("event") in STREAM_EVENTS:
                log.write(f"N {item['position']} {item.get('client')} {item['event']} {item['time']}\n")
            elif "event" in item:
                log.write(f"V {time.time():.4f} {item['event']} {item.get('position')}\n")
            elif item["position"] == recorded_position:
                recorded_position = None
            else:
                content = digest(base64.b64decode(item["payload"]), item.get("topic"))
                log.write(f"M {item['position']} {item['client']} {item['seq']} {item['time']} {content}\n")
        log.flush()
        time.sleep(0.002 if len(chunk) < 4096 else 0)  # Fewer, larger reads cost less.
    (folder / f"pid-{name}").unlink()
    return process.wait()


def restart_clients(folder, readers="sub-*"):
    """Restarts each `pub` and those readers where they left off, so that they run with the present key and release."""
    for path in [*folder.glob("pub-*"), *folder.glob(readers)]:
        (folder / f"restart-{path.name}").touch()
    for pid in list(folder.glob(f"pid-{readers}")):
        os.kill(int(pid.read_text()), signal.SIGTERM)


def start_all(jobs):
    workers = [processes.Process(target=job[0], args=job[1:]) for job in jobs]
    for worker in workers:
        worker.start()
    return workers


def load(folder, first_client, clients, rate, scale, readers, topics, key):
    """Runs until `finish`. `readers` maps a further subscriber's name to its flags."""
    folder.mkdir(parents=True, exist_ok=True)
    reading = start_all(
        [(read, folder, "sub-start", "start"), (read, folder, "sub-live", "live", "--via", "udp")]
        + [(read, folder, f"sub-{name}", "start", *flags) for name, flags in readers.items()]
    )
    weights = [1 / rank for rank in range(1, clients + 1)]
    # Even gateways outwait any outage, so their waits are the cluster's and not a JVM's start.
    gateways = [
        Gateway(
            folder,
            first_client + i,
            rate * weight / sum(weights),
            DEFAULT_TIMEOUT_S if i % 2 else PATIENT_TIMEOUT_S,
            i == 3,
            scale,
            topics[i] if i < len(topics) else None,
            key,
        )
        for i, weight in enumerate(weights)
    ]
    writing = start_all([(gateway.run,) for gateway in gateways])
    for workers, sign in (writing, "stopped"), (reading, "closed"):
        for worker in workers:
            worker.join()
        (folder / sign).touch()
    if any(worker.exitcode for worker in writing + reading):
        observe(folder, "interrupted", "a process of the recorder failed")


def wait_until(condition, seconds):
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def last_position(path):
    with open(path, "rb") as file:
        file.seek(max(0, path.stat().st_size - 4096))
        lines = file.read().split(b"\n")[:-1]
    return max((int(line.split()[1]) for line in lines if line.startswith(b"M ")), default=-1)


def ends_of_parts(folder):
    """The position of the last message that each filtered reader must get."""
    record, ends = Record.read(folder), {}
    for reader in record.every("part"):
        lines = filter(Part(**reader["part"]).has, reversed(record.stream_lines))
        ends[reader["name"]] = next((int(line.split()[1]) for line in lines), -1)
    return ends


def stop_gateways(folder):
    (folder / "stop").touch()
    if not wait_until((folder / "stopped").exists, 30):
        observe(folder, "interrupted", "a gateway still waited for answers 30 s after the load had stopped")


def finish(folder, nodes, linger_s):
    """Stops the gateways, replays the stream from each of `nodes`, and gives the subscribers 30 s to reach its end."""
    stop_gateways(folder)
    time.sleep(linger_s)
    for worker in start_all([(read, folder, f"replay-{n}", "start", "--to-end", "--node", n) for n in nodes]):
        worker.join()
    end = max(last_position(folder / f"replay-{n}") for n in nodes)
    ends = ends_of_parts(folder) if any(folder.glob("pid-part-*")) else {}

    def is_at_its_end(name):
        return last_position(folder / name) >= ends.get(name, end)

    wait_until(lambda: all(is_at_its_end(pid.name[4:]) for pid in folder.glob("pid-*")), 30)
    mark(folder, "finished")
    for pid in folder.glob("pid-*"):
        os.kill(int(pid.read_text()), signal.SIGTERM)
    wait_until((folder / "closed").exists, 10)


def mark(folder, text):
    with open(folder / "marks", "a") as marks:
        marks.write(f"{time.time():.4f} {text}\n")


def observe(folder, name, value):
    with open(folder / "observations", "a") as observations:
        observations.write(json.dumps([name, value]) + "\n")


def stall(folder, names, seconds):
    pids = [int((folder / f"pid-{name}").read_text()) for name in names]
    began = time.time()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    observe(folder, "stall", {"readers": names, "from": began, "to": time.time()})
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
