"""One throw-away cluster, as a scenario sees it: its nodes, its clients, and the record that is being written."""
import concurrent.futures
import json
import re
import shlex
import sys
import time

from kit import hosts, recorder
from kit.clients import IS_SMALL_MACHINE, KIT, Clients

# Small segments bound the disk. The other settings spare the cores, so that clusters can share a machine.
SETTINGS = {"segment": "4MiB", "election_timeout": "100ms", "lanes": 2, "spin": "0ms"}
NODE_SCRIPT = (KIT / "node.sh").read_text()
CATCH_UP_S = 30


class Stuck(Exception):
    """The cluster did not reach the state that the scenario's next step needs."""


class Cluster:
    def __init__(self, name, site, launcher, folder, first_port):
        self.name, self.site, self.folder, self.first_port = name, site, folder, first_port
        self.record, self.file = folder / "record", folder / "cluster.toml"
        self.record.mkdir(parents=True)
        self.clients = Clients(launcher, site.client_prefix, self.file)
        self.ids, self.installed, self.loading, self.template = [], set(), False, None

    # Setting up

    def found(self, size=3, beside=None, **settings):
        """Writes, formats and starts a cluster. The clients share the memory of node `beside`, or of none."""
        self.configure(size, beside, **settings)
        self.start_founders()

    def configure(self, size=3, beside=None, **settings):
        """A setting that is None keeps Kestrel's default."""
        self.ids = list(range(size))
        flags = [f"--node={self.address(n)}" for n in self.ids]
        settings = {**SETTINGS, **settings, "shared_memory": "/MEMORY"}
        flags += [f"--set={name}={value}" for name, value in settings.items() if value is not None]
        self.must(self.clients.run("init", "--dir", self.folder, *flags), "init")
        self.template = self.file.read_text()
        self.file.write_text(self.cluster_file("clients" if beside is None else beside))
        for n in self.ids:
            self.install(n)

    def start_founders(self):
        self.nodes(self.ids, "format start")
        self.await_level()

    def host(self, n):
        return self.site.hosts[n % len(self.site.hosts)]

    def address(self, n, slot=None):
        return f"{self.host(n).address}:{self.first_port + hosts.PORTS_PER_NODE * (n if slot is None else slot)}"

    def node_folder(self, n):
        return f"{self.host(n).folder}/kestrel-audit-{self.name}-{n}"

    def memory_folder(self, owner):
        """Each node has its own, as if it had a host to itself."""
        return f"/dev/shm/kestrel-audit-{self.name}-{owner}"

    def cluster_file(self, owner, members=None):
        text = self.template.replace('"/MEMORY"', json.dumps(self.memory_folder(owner)))
        return re.sub(r"(?m)^nodes = .*$", f"nodes = {json.dumps(members)}", text) if members else text

    def adopt_file(self):
        """Nodes that are installed from now on get the clients' cluster file, which `kestrel member` updates."""
        self.template = re.sub(r"(?m)^shared_memory = .*$", 'shared_memory = "/MEMORY"', self.file.read_text())

    def install(self, n, members=None):
        self.installed.add(n)
        self.put(n, "cluster.toml", self.cluster_file(n, members))
        self.put(n, "node.key", (self.folder / "node.key").read_text())
        self.put(n, "revoked-keys", (self.folder / "revoked-keys").read_text())

    def put(self, n, name, text):
        folder = shlex.quote(self.node_folder(n))
        script = (
            f"umask 077; mkdir -p {folder} {self.memory_folder(n)} && printf %s {shlex.quote(text)} >{folder}/{name}"
        )
        self.must(outcome(hosts.run_script(self.host(n), script)), f"writing {name} for node {n}")

    def add_key(self, name, role, *flags):
        key = self.folder / f"{name}.key"
        self.must(self.clients.run("key", "add", "--role", role, "--out", key, *flags), "key add")
        return key

    # Acting on nodes, with the verbs of node.sh

    def attempt(self, n, verbs):
        host = self.host(n)
        variables = f"KESTREL={shlex.quote(host.launcher)} ID={n} DIR={shlex.quote(self.node_folder(n))} DATA="
        return outcome(hosts.run_script(host, f"{variables}\nset -- {verbs}\n{NODE_SCRIPT}"))

    def node(self, n, verbs):
        return self.must(self.attempt(n, verbs), f"`{verbs}` on node {n}")["text"]

    def nodes(self, ids, verbs):
        with concurrent.futures.ThreadPoolExecutor(len(ids)) as pool:
            return list(pool.map(lambda n: self.node(n, verbs), ids))

    def require(self, verb, otherwise):
        if any(self.attempt(n, verb)["status"] for n in self.ids):
            raise hosts.Skipped(otherwise)

    def log_since_start(self, n):
        """What the node's newest process has logged."""
        text = re.split(r"(?m)^AUDIT \S+ start.*$", self.node(n, "log"))[-1]
        return "\n".join(line for line in text.splitlines() if not line.startswith("AUDIT"))

    def must(self, result, what):
        if result["status"] != 0:
            raise Stuck(f"{what} failed: {result['text'] or result['lines'][-1:]}")
        return result

    # Watching

    def status(self, *flags):
        lines = self.clients.run("status", "--json", *flags)["lines"]
        status = lines[-1] if lines and "nodes" in lines[-1] else {"leader": None, "nodes": []}
        self.observe("status", status)
        return status

    def watch(self, seconds, *flags):
        """Returns every status seen in that time."""
        deadline, seen = time.time() + seconds, []
        while time.time() < deadline:
            time.sleep(0.5)
            seen.append(self.status(*flags))
        return seen

    def await_status(self, condition, what, *flags, seconds=CATCH_UP_S):
        deadline = time.time() + seconds
        while not condition(status := self.status(*flags)):
            if time.time() > deadline:
                raise Stuck(f"{what} within {seconds} s")
            time.sleep(0.5)
        return status

    def leader(self):
        return self.await_status(lambda status: status["leader"] is not None, "there was no leader")["leader"]

    def roles(self):
        """The leader, and then the others."""
        leader = self.leader()
        return [leader] + [n for n in self.ids if n != leader]

    def await_level(self, ids=None, *flags):
        """Waits until those nodes count, and hold all that was committed when a leader was first seen."""
        ids, began, commits = ids or self.ids, time.time(), []

        def is_level(status):
            if status["leader"] is None:
                return False
            commits.append(status["commit"])
            nodes = {node["id"]: node for node in status["nodes"]}
            return all(nodes[n]["role"] in ("leader", "follower") and nodes[n]["durable"] >= commits[0] for n in ids)

        try:
            self.await_status(is_level, f"nodes {ids} had not all caught up", *flags)
        except Stuck:
            self.observe("caught up", {"nodes": ids, "seconds": None})
            raise
        self.observe("caught up", {"nodes": ids, "seconds": round(time.time() - began, 1)})

    def lead(self, n):
        """Sets the stage for a fault. A reduced run tries three times: its overloaded host may unseat the leader."""
        for _ in range(3 if IS_SMALL_MACHINE else 1):
            result = self.clients.run("step-down", "--to", n)
            if result["status"] == 0:
                return
            self.observe("failed hand-over", result)
        self.must(result, f"handing the lead to node {n}")

    # Recording

    def mark(self, text):
        recorder.mark(self.record, text)

    def observe(self, name, value):
        recorder.observe(self.record, name, value)
        return value

    def load(self, *flags, clients=4, rate=2000):
        """Starts the recorder, and waits until every gateway has had an answer and every subscriber a message."""
        if IS_SMALL_MACHINE:
            clients, rate = min(clients, 4), min(rate, 1000)
        self.clients.start(
            sys.executable, KIT / "record", self.record, "load", "--clients", clients, "--rate", rate, *flags
        )
        self.loading = True

        def is_under_way():
            gateways, readers = list(self.record.glob("pub-*")), list(self.record.glob("sub-*"))
            return (
                len(gateways) == clients
                and all(" sequenced " in path.read_text() for path in gateways)
                and all(recorder.last_position(path) >= 0 for path in readers)
            )

        if not recorder.wait_until(is_under_way, 60):
            raise Stuck("the load did not get under way within 60 s")

    def read_part(self, name, part, *flags):
        """Starts to record a `sub` with those flags, which must get exactly `part`."""
        self.observe("part", {"name": f"part-{name}", "part": part._asdict()})
        return self.clients.start(sys.executable, KIT / "record", self.record, "read", f"part-{name}", *flags)

    def finish(self):
        """Ends the load with a replay from every node, and `verify`."""
        self.loading = False
        self.clients.start(sys.executable, KIT / "record", self.record, "finish", "--linger", 0, *self.ids).result(240)
        self.observe("closing verify", self.clients.run("verify", seconds=120))

    def abandon_load(self):
        """Ends the load of a cluster that is gone, and so can give neither answers nor replays."""
        self.loading = False
        self.clients.close()

    def close(self):
        self.clients.close()
        for n in sorted(self.installed):
            (self.record / f"node-{n}.log").write_text(self.attempt(n, "log")["text"] + "\n")
            self.attempt(n, "clean")


def outcome(process):
    return {"status": process.returncode, "text": (process.stdout + process.stderr).strip(), "lines": []}
