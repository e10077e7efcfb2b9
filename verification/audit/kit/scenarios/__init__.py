"""A scenario is a function that does things to a `Cluster`, and records what it sees. It judges nothing."""
import collections
from collections.abc import Callable, Iterable

Scenario = collections.namedtuple("Scenario", "name play summary seconds needs whole_stream")
Play = Callable[..., None]
SCENARIOS = {}


def scenario(seconds: int, needs: Iterable[str] = (), whole_stream: bool = True) -> Callable[[Play], Play]:
    """Registers a scenario that takes about that long.

    `whole_stream` says that it runs under the recorder's load, and that nothing may be lost or expire. It may need:

        "firewall"      a host for each node, on which datagrams can be dropped
        "namespaces"    network namespaces on this machine, even if hosts are given
        "this machine"  loopback, even if hosts are given, because it serves the cold tier itself
        "private loopback"  loopback in a network namespace, where a node can be cut off by its ports
        "quiet"         no other scenario beside it, because it measures speed
    """

    def register(play):
        name = play.__name__.replace("_", "-")
        SCENARIOS[name] = Scenario(name, play, play.__doc__.splitlines()[0], seconds, set(needs), whole_stream)
        return play

    return register


from kit.scenarios import (
    failures,
    disks,
    clients,
    operators,
    disasters,
    endings,
    overload,
    members,
    filters,
    relays,
    services,
    backups,
    rolling,
    release,
    stores,
    old_numbers,
    holders,
    groups,
    peak,
)  # noqa: E402 (they register themselves)
