"""Client IDs change hands and gateways die, while members, releases and histories change and the stream expires."""
import itertools
import json
import os
import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from time import sleep, time
from typing import Any, Optional

from kit import recorder
from kit.clients import Program
from kit.cluster import Cluster, Stuck
from kit.hosts import PORTS_PER_NODE
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all
from kit.scenarios.members import Operator
from kit.scenarios.relays import metric
from kit.scenarios.rolling import DISCONNECT_S, found_with_the_previous_release

CONTESTED = 1, 2, 3
ROUTES = "direct", "relayed", "other"
FIRST_FILLER = 10_000
# A node that has just started waits for three timeouts of 3 s, and the event may be 0.4 s late.
AWAIT_SILENCE_S = 15
Answer = dict[str, Any]


class Driver:
    """Gives Holders.java one command at a time, and records each use of a client ID."""

    names = itertools.count()

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.program, self.read = cluster, cluster.clients.java("Holders.java"), 0

    def connect(self, route: str, key: Path) -> None:
        self.command(
            "connect", route, self.cluster.folder / "relayed.toml" if route == "relayed" else self.cluster.file, key
        )

    def command(self, *words: object) -> Answer:
        self.program.send([" ".join(map(str, words)).encode()])
        deadline = time() + 60
        while not (line := os.pread(self.program.out.fileno(), 4096, self.read)).endswith(b"\n"):
            if time() > deadline or self.program.process.poll() is not None:
                raise Stuck(f"no answer to {words}: {self.program.result(0)['text']}")
            sleep(0.002)
        self.read += len(line)
        return dict(json.loads(line))

    def use(self, client: int, verb: str, name: str, *operands: object, **more: object) -> Answer:
        began = time()
        answer = self.command(verb, name, *operands)
        use = {"client": client, "verb": verb, "name": name, "began": began, "ended": time(), **more, **answer}
        return dict(self.cluster.observe("use of an ID", use))

    def get(self, client: int, verb: str, route: str, source: Optional[Answer] = None) -> Answer:
        name, operand = f"g{next(self.names)}", source["name"] if source else client
        return self.use(client, verb, name, route, operand, source=source and source["name"], route=route)

    def publish(self, opening: Answer) -> Answer:
        text = f"{opening['name']}-{next(self.names)}"
        return self.use(opening["client"], "publish", opening["name"], text, digest=recorder.digest(text.encode()))


class Contest(threading.Thread):
    """Opens, resumes and takes over a few IDs at random, from present and past holders, and publishes as each."""

    def __init__(self, cluster: Cluster, key: Path) -> None:
        super().__init__(daemon=True)
        self.driver, self.random, self.stopping = Driver(cluster), random.Random(1), threading.Event()
        self.holders: dict[int, list[Answer]] = {client: [] for client in CONTESTED}
        for route in ROUTES:
            self.driver.connect(route, key)

    def run(self) -> None:
        try:
            while not self.stopping.wait(0.01):
                self.step(self.random.choice(CONTESTED))
        except Stuck as trouble:
            self.driver.cluster.observe("interrupted", str(trouble))

    def step(self, client: int) -> None:
        holders = self.holders[client]
        verb = self.random.choice(["open", "ask", "resume", "resume", "take"]) if holders else "open"
        source = self.pick(holders) if verb in ("resume", "take") else None
        if "error" not in (answer := self.driver.get(client, verb, self.random.choice(ROUTES), source)):
            holders.append(answer)
        if openings := [holder for holder in holders if holder["verb"] != "ask"]:
            self.driver.publish(self.pick(openings))

    def pick(self, answers: list[Answer]) -> Answer:
        return self.random.choice(answers[-self.random.choice([1, 1, 3, len(answers)]) :])

    def stop(self) -> None:
        self.stopping.set()
        self.join()


class Venue:
    """A cluster with a relay, a load, a contest, idle gateways, and enough client IDs that a revocation frees some."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.clients, self.ids = cluster, cluster.clients, itertools.count(10)
        self.relay_address = f"127.0.0.1:{cluster.first_port + 6 * PORTS_PER_NODE}"
        self.relayed = cluster.folder / "relayed.toml"
        self.relayed.write_text(f'{cluster.file.read_text()}publish_relay = "{self.relay_address}"\n')
        self.key = cluster.add_key("gateways", "publish", "--client=1-200", *self.writing())
        self.forward_key = cluster.add_key("forward", "forward")
        self.idle: dict[int, Program] = {}
        self.followers: list[Program] = []
        self.start_relay()
        self.start_idle()

    def writing(self) -> list[str]:
        """Older programs accept no key that limits its topics."""
        return ["--write=all"] if "--write" in self.clients.run("key", "add", "--help")["text"] else []

    def start_relay(self) -> None:
        flags = "--listen", self.relay_address, "--threads", 1, "--forward-key", self.forward_key
        self.relay = self.clients.kestrel("relay", *flags)

    def start_gateway(self, file: Path) -> tuple[int, Program]:
        client = next(self.ids)
        gateway = self.clients.kestrel("pub", "--json", "--client", client, "--key", self.key, "--cluster", file)
        if not gateway.send([b"first"]).await_lines(1):
            raise Stuck("a gateway got no answer within 30 s")
        return client, gateway

    def start_idle(self) -> None:
        self.idle.update(self.start_gateway(file) for file in (self.cluster.file, self.relayed))

    def end_idle(self) -> None:
        for client, gateway in self.idle.items():
            self.cluster.observe("idle gateway", {"client": client, "until": time()})
            gateway.result()
        self.idle.clear()

    @contextmanager
    def running(self) -> Iterator[None]:
        cluster = self.cluster
        self.follow()
        self.clients.gateways(600, "1000:2000:1:400")
        self.driver = Driver(cluster)
        self.driver.connect("direct", self.key)
        self.driver.connect("filler", cluster.folder / "operator.key")
        table = metric(cluster, [cluster.address(cluster.leader())], "kestrel_client_ids_left") * 8 / 7
        self.driver.command("fill", "filler", FIRST_FILLER, int((table or 16384) / 7))
        self.driver.command("close", "filler")
        contest = Contest(cluster, self.key)
        contest.start()
        try:
            yield
        finally:  # Even an interrupted scenario may show a wrong answer.
            contest.stop()
            self.end_idle()
            self.catch_up()
            for follower in self.followers:
                cluster.observe("followed", follower.result(0))

    def follow(self) -> None:
        self.followers.append(self.clients.kestrel("sub", "--json", "--from=start", "--events", "--client=1-200"))

    def has_seen(self, **fields: object) -> bool:
        return any(fields.items() <= line.items() for line in self.followers[-1].lines())

    @contextmanager
    def trial(self, what: str, may_recount: bool = False) -> Iterator[Callable[[], None]]:
        """A revocation frees an ID before the block, which is opened again after it. The block kills a gateway."""
        client, key = next(self.ids), self.cluster.folder / "passing.key"
        doomed, gateway = self.start_gateway(self.relayed if client % 4 else self.cluster.file)
        key.unlink(missing_ok=True)
        self.cluster.add_key("passing", "publish", "--client=1-999", f"--name=passing-{client}", "--write=all")
        self.driver.connect("passing", key)
        earlier = [self.driver.get(client, "open", "passing") for _ in range(3)]
        self.cluster.must(self.clients.run("key", "revoke", key), "key revoke")
        self.driver.publish(earlier[-1])
        self.driver.command("close", "passing")
        asked = self.driver.get(client, "ask", "direct")
        self.cluster.observe("freed ID", {"client": client, "asked": asked, "may recount": may_recount})
        death = {"client": doomed, "what": what}

        def kill_gateway() -> None:
            death["killed"] = time()
            gateway.kill()

        yield kill_gateway
        for _ in earlier:
            present = self.driver.get(client, "open", "direct")
            for source in (holder for holder in earlier if "error" not in holder):
                self.driver.get(client, "resume", "direct", source)
        self.driver.publish(present)
        recorder.wait_until(lambda: self.has_seen(event="silent", client=doomed), AWAIT_SILENCE_S)
        self.cluster.observe("dead gateway", {**death, "awaited until": time()})

    def expire(self) -> None:
        """Expires all that has been published so far, once the load has filled its segment."""
        border = self.cluster.status()["commit"] + (1 << 20)
        self.cluster.await_status(
            lambda status: (status.get("commit") or 0) > border + (1 << 20), "the stream did not grow"
        )
        self.cluster.must(self.clients.run("expire", "--before", border, "--yes"), "expire")

    def hand_to_a_new_member(self, n: int, then: Callable[[], None]) -> Operator:
        operator = Operator(self.cluster)
        operator.conclude(operator.command("add", n), "add", n)
        operator.start_standby(n)
        operator.conclude(operator.command("promote", n), "promote", n)
        self.cluster.await_level()
        then()
        self.cluster.lead(n)
        return operator

    def catch_up(self) -> None:
        client, gateway = self.start_gateway(self.cluster.file)
        gateway.result()
        recorder.wait_until(lambda: self.has_seen(client=client, seq=1), 30)


@scenario(150, needs=["this machine"], whole_stream=False)
def holders(cluster: Cluster) -> None:
    """IDs are contested and freed and gateways die, through kills, expiry, a new member, a reboot and a restore."""
    cluster.found(beside=1, segment="1MiB")
    venue, backup = Venue(cluster), cluster.folder / "backup"
    with venue.running():
        with venue.trial("the death of the leader and the relay") as kill_gateway:
            leader = cluster.leader()
            kill_gateway()
            cluster.node(leader, "kill")
            venue.relay.kill()
            bring_back(cluster, [leader])
            venue.start_relay()
        with venue.trial("a new member's lead after expiry") as kill_gateway:
            venue.expire()
            operator = venue.hand_to_a_new_member(3, kill_gateway)
            cluster.node(0, "expect-removal")
            operator.conclude(operator.command("remove", 0), "remove", 0)
        with venue.trial("a reboot of all, and a wiped node's lead") as kill_gateway:
            venue.expire()
            kill_all(cluster)
            kill_gateway()
            cluster.node(2, "wipe")
            end_outage(cluster, cluster.ids, "forget start")
            cluster.lead(2)
        with venue.trial("a restore") as kill_gateway:
            cluster.must(cluster.clients.run("backup", "--to", backup, seconds=90), "backup")
            venue.catch_up()
            cluster.observe("loss", time())
            kill_all(cluster)
            kill_gateway()
            venue.end_idle()
            cluster.adopt_file()
            for n in cluster.ids:
                cluster.node(n, "forget wipe")
                cluster.install(n)
            folder = cluster.node_folder(1)
            where = "--cluster", f"{folder}/cluster.toml", "--id", 1, "--data", f"{folder}/data"
            cluster.must(cluster.clients.run("restore", "--from", backup, *where, seconds=90), "restore")
            cluster.nodes([2, 3], "start")
            cluster.node(1, "start=--accept-loss")
            cluster.await_level()
            venue.follow()
        venue.start_idle()
        with venue.trial("the leader's death in the new history") as kill_gateway:
            kill_gateway()
            bring_back(cluster, [cluster.leader()], "kill forget wipe start")


@scenario(150, needs=["this machine"], whole_stream=False)
def holders_in_an_upgrade(cluster: Cluster) -> None:
    """The same while the last release's nodes are upgraded, with its relay and idle gateways; then after the raise."""
    clients, use_new = cluster.clients, found_with_the_previous_release(cluster, beside=1, segment="1MiB")
    venue = Venue(cluster)
    clients.environment["KESTREL_JAR"] = os.environ["KESTREL_JAR"]
    bring_back(cluster, [0], f"stop {use_new} start")
    cluster.lead(0)
    with venue.running():
        with venue.trial("an older node's lead", may_recount=True) as kill_gateway:
            kill_gateway()
            cluster.lead(1)
        with venue.trial("an upgraded new member's lead", may_recount=True) as kill_gateway:
            bring_back(cluster, [2], f"stop {use_new} start")
            venue.hand_to_a_new_member(3, kill_gateway)
        with venue.trial("the raise", may_recount=True) as kill_gateway:
            bring_back(cluster, [1], f"stop {use_new} start")
            venue.end_idle()
            venue.relay.kill()
            venue.start_relay()
            venue.start_idle()
            if not recorder.wait_until(lambda: clients.run("raise-version", "--yes")["status"] == 0, DISCONNECT_S):
                cluster.must(clients.run("raise-version", "--yes"), "raise-version")
            kill_gateway()
        with venue.trial("a wiped node's lead after expiry") as kill_gateway:
            venue.expire()
            bring_back(cluster, [1], "kill forget wipe start")
            kill_gateway()
            cluster.lead(1)
