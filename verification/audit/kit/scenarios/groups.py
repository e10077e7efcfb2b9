"""Groups meet the three things that end a subscriber: an expiry, a revocation and an accepted loss."""
from pathlib import Path
from typing import Any, NamedTuple, Optional

from kit.cluster import Cluster, Stuck
from kit.scenarios import scenario
from kit.scenarios.disasters import accept_loss, acknowledged

EXPIRED, REVOKED, LOST = "expired", "revoked", "lost|loss"


class Member(NamedTuple):
    """With no clients it takes blocks. `end` matches the reason for which it must end, if it must."""

    position: int
    clients: tuple[int, ...] = ()
    end: Optional[str] = None

    def part(self, stream: list[Any]) -> list[Any]:
        """One that starts at no message of the stream must get nothing."""
        start = next((at for at, one in enumerate(stream) if one["position"] == self.position), len(stream))
        return [one for one in stream[start:] if not self.clients or one["client"] in self.clients]


class Group:
    """`stream` is what its members are to be given their parts of."""

    def __init__(self, cluster: Cluster, key: Path, via: str, stream: list[Any], **members: Member) -> None:
        self.cluster = cluster
        self.members: dict[str, Any] = {
            name: {"due": member.part(stream), "end": member.end} for name, member in members.items()
        }
        listed = (f"{name}:{one.position}:{','.join(map(str, one.clients))}" for name, one in members.items())
        self.program = cluster.clients.java("Members.java", key, via, *listed)

    def await_messages(self) -> None:
        if not self.program.await_lines(sum(len(member["due"]) for member in self.members.values())):
            raise Stuck("a group's members did not get their messages within 30 s")

    def conclude(self, case: str, last: Any) -> None:
        result = self.program.send([b"%d" % last["position"]]).result()
        self.cluster.observe("group's ending", {"case": case, "members": self.members, **result})


@scenario(60, whole_stream=False)
def group_endings(cluster: Cluster) -> None:
    """Groups, with limited keys and blocks too, meet an expiry, the revocation of their key and an accepted loss."""
    cluster.found(segment="1MiB")
    clients, full = cluster.clients, cluster.folder / "operator.key"
    limited, doomed = (cluster.add_key(name, "subscribe", "--client", "1-51") for name in ("limited", "doomed"))
    old = acknowledged(cluster, 1, 1, 4000, scale=20)
    kept = old[3500:] + acknowledged(cluster, 60, 1, 300) + acknowledged(cluster, 3, 1, 300)
    border = kept[0]["position"]

    cluster.must(clients.run("expire", "--before", border, "--yes"), "expire")
    readers = {"some": Member(border, (1, 3, 51)), "expired": Member(old[0]["position"], (1, 3), EXPIRED)}
    Group(cluster, full, "AUTO", kept, **readers, blocks=Member(border)).conclude("an expiry", kept[-1])
    Group(cluster, limited, "UDP", kept, **readers).conclude("an expiry, with a limited key", kept[-1])

    revoked = {"one": Member(border, (1,), REVOKED), "other": Member(border, (3,), REVOKED)}
    group = Group(cluster, doomed, "UDP", kept, **revoked)
    group.await_messages()
    cluster.must(clients.run("key", "revoke", doomed), "key revoke")
    kept += acknowledged(cluster, 3, 301, 10)
    group.conclude("a revocation", kept[-1])

    cluster.await_level()
    cluster.node(2, "kill")
    lost = acknowledged(cluster, 3, 311, 100)
    witnesses = [
        Group(cluster, full, "AUTO", kept + lost, some=Member(border, (3,), LOST), blocks=Member(border, (), LOST)),
        Group(cluster, limited, "UDP", kept + lost, some=Member(border, (3,), LOST)),
    ]
    for group in witnesses:
        group.await_messages()
    cluster.nodes([0, 1], "kill")
    cluster.nodes([0, 1], "forget wipe start")
    accept_loss(cluster, 2, kept, kept + lost)
    stream = kept + [line for line in clients.replay("--client", 50)["lines"] if "seq" in line]
    stream += acknowledged(cluster, 51, 1, 100)
    for group in witnesses:
        group.conclude("the loss of what it had read", stream[-1])

    readers["lost"] = Member(lost[50]["position"], (3, 51), LOST)
    Group(cluster, full, "AUTO", stream, **readers, blocks=Member(border)).conclude("a past loss", stream[-1])
    Group(cluster, limited, "UDP", stream, **readers).conclude("a past loss, with a limited key", stream[-1])
    Group(cluster, doomed, "UDP", [], **revoked).conclude("a revocation before a loss", stream[-1])
