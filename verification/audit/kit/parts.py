"""A part is what a filtered reader must get. This is the kit's own reading of docs/programming.md#topics."""
from collections.abc import Iterable, Sequence
from typing import NamedTuple


class Part(NamedTuple):
    """With neither topics nor clients it has every message. `limited` says that a key sets it, and not flags."""

    topics: Sequence[int] = ()
    clients: Sequence[int] = ()
    events: bool = False
    limited: bool = False

    def has(self, line: str) -> bool:
        """Takes a reader's line for a message or an event."""
        kind, _, client, what, *rest = line.split()
        if kind == "N":
            return self.events and (not self.limited or what == "time" or int(client) in self.clients)
        topic = rest[-1].partition("@")[2]
        is_whole = not self.topics and not self.clients
        return is_whole or int(client) in self.clients or (topic != "" and int(topic) in self.topics)


def entries(lines: Iterable[str]) -> list[str]:
    """The messages and the stream's events among a reader's lines."""
    return [line for line in lines if line[0] in "MN"]
