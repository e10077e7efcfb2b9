"""The readers and the gateway that are not plain Java clients: groups, early outputs, feeds and C programs."""
import subprocess
from pathlib import Path
from typing import Any

from kit import clients
from kit.clients import Program
from kit.cluster import Cluster
from kit.hosts import PORTS_PER_NODE
from kit.peak.recorder import GATEWAYS, Recorder, Steps, await_start, part, results_by

C_LIBRARY = clients.KIT.parents[1] / "c"
C_CLIENT = GATEWAYS + 1
# This gateway gives no topics, which a feed would not carry, and sends 0.7% of the messages.
FEED_CLIENT = 21
# The load has the topics 0 to 7. Each of these sets has one or two of them, and the largest size that is allowed.
KEY_TOPICS, C_TOPICS = Steps(1, 5, 10_000), Steps(7, 3, 10_000)
TROUBLES = "block", "crawl", "throw", "leave"
NEIGHBOURS = "steady-topics", "steady-clients"
RELAY_MEMBERS = {
    "block": part(topics=Steps(2, 7, 100)),
    "crawl": part(topics=Steps(4, 7, 100), events=True),
    "throw": part(clients=Steps(30, 7, 20), events=True),
    "leave": part(topics=Steps(5), clients=Steps(301, 2, 40)),
    "steady-topics": part(topics=Steps(0, 4, 10_000)),
    "steady-clients": part(clients=Steps(20, 3, 10_000), events=True),
}
LIMITED_MEMBERS = {"key-set": part(topics=KEY_TOPICS), "key-subset": part(topics=Steps(6, 10, 1000))}


class Adapters:
    """As the manual advises, feeds and C programs have a relay of their own."""

    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self.cluster, self.recorder = cluster, recorder
        self.programs: dict[str, Program] = {}
        first_port = cluster.first_port + 6 * PORTS_PER_NODE + PORTS_PER_NODE // 2
        self.address, self.soup, self.mold, self.requests = f"127.0.0.1:{first_port}", *range(
            first_port + 7, first_port + 10
        )
        self.socket, self.password = Path(cluster.memory_folder("c"), "relay"), cluster.folder / "password"
        self.c_program = cluster.folder / "recorded"
        sources = clients.KIT / "peak/recorded.c", *C_LIBRARY.glob("src/*.c")
        subprocess.run(["cc", "-O2", "-I", C_LIBRARY / "include", "-o", self.c_program, *sources], check=True)
        (cluster.folder / "users").mkdir()
        topics = ",".join(map(str, KEY_TOPICS.numbers()))
        self.keys = {
            "set": cluster.add_key("set", "subscribe", "--topic", topics),
            "feed": cluster.add_key("users/feed", "subscribe", "--client", FEED_CLIENT),
            "c": cluster.add_key("c", "publish-subscribe", "--client", C_CLIENT, "--read=all", "--write=none"),
        }
        self.write_password()

    def write_password(self) -> None:
        result = self.cluster.clients.run("key", "password", self.keys["feed"])
        self.password.write_text(self.cluster.must(result, "key password")["text"])

    def start_relay(self, key: Path) -> None:
        self.relay = self.cluster.clients.kestrel(
            "relay",
            *("--listen", self.address, "--threads", 1, "--key", key, "--c-socket", self.socket),
            *("--soup", f"127.0.0.1:{self.soup}", "--mold", f"127.0.0.1:{self.mold}", "--mold-client", FEED_CLIENT),
            *("--mold-requests", f"127.0.0.1:{self.requests}", "--mold-allow", "127.0.0.1"),
        )

    def start(self, relay_address: str, service_client: int, service_key: Path, snapshots: Path) -> None:
        """One group reads that relay's memory. The other has a limited key, so its source filters."""
        recorder, operator_key = self.recorder, self.cluster.folder / "operator.key"
        await_start("the adapters' relay", self.relay)
        self.start_group("group", RELAY_MEMBERS, key=operator_key, via="AUTO", relay=relay_address)
        self.start_group("limited-group", LIMITED_MEMBERS, key=self.keys["set"], via="UDP")
        self.start_numbered("RecordedOutputs", "outputs", service_client, key=service_key, snapshots=snapshots)
        self.start_numbered("RecordedFeed", "soup", FEED_CLIENT, soup=self.soup, user="feed", password=self.password)
        self.start_numbered("RecordedFeed", "mold", FEED_CLIENT, mold=self.mold, requests=self.requests)
        recorder.parts["c-reader"] = part(topics=C_TOPICS, events=True)
        self.programs["c-reader"] = self.start_c("read", "c-reader.blocks", *C_TOPICS)
        for name, program in self.programs.items():
            await_start(name, program)
        self.c_gateway = self.start_c("publish", "c-gateway.offers", C_CLIENT, max(1000, recorder.rate // 200))
        await_start("the C gateway", self.c_gateway)

    def start_group(self, name: str, members: dict[str, str], **source: object) -> None:
        self.recorder.parts.update(members)
        listed = " ".join(f"{member}:{wanted}" for member, wanted in members.items())
        self.programs[name] = self.recorder.start("RecordedGroup", members=listed, **source)

    def start_numbered(self, program: str, name: str, client: int, **values: object) -> None:
        self.recorder.parts[name] = part(clients=Steps(client), numbered=True)
        self.programs[name] = self.recorder.start(program, name=name, client=client, **values)

    def start_c(self, verb: str, rows: str, *arguments: int) -> Any:
        command = self.c_program, verb, self.socket, self.keys["c"], self.recorder.rows / rows, *arguments
        return self.cluster.clients.start(*command)

    def trouble(self, *members: str) -> None:
        """Each of those members has the trouble after which it is named."""
        self.programs["group"].send([f"{member} {member}".encode() for member in members])

    def reopen(self) -> None:
        self.write_password()
        for program in *self.programs.values(), self.c_gateway:
            program.send([b"reopen"])

    def stop_gateway(self) -> None:
        self.results = {"c-gateway": self.c_gateway.send([b"0"]).result(60)}

    def stop_readers(self, end_position: int, deadline: float) -> None:
        for program in self.programs.values():
            program.send([b"%d" % end_position])
        self.results.update(results_by(deadline, self.programs))
        self.cluster.observe("adapters", self.results)
        self.cluster.observe("relay", self.relay.result(0))
