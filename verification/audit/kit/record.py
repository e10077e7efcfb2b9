"""A record is a folder of text files, and is all that a rule may look at. Times are seconds since 1970.

    pub-CLIENT    B time timeout                                a `kestrel pub` begins
                  S time seq digest                             it is given a message
                  O time seq outcome position duplicate reason  it prints the outcome of the oldest open one
                  E time status                                 it ends
    sub-NAME      B time from | M position client seq stamp digest | V time event position | E time status
    replay-NODE   the same, for a replay from that node after the load
    part-NAME     the same, for a filtered reader, and N position client event stamp for an event in the stream
    marks         time text
    observations  one JSON pair [name, value] a line: what a command printed, or what a scenario measured
    node-N.log    a node's own log, and a line for each thing that node.sh did to it

The digest of a message with a topic ends in @TOPIC.
"""
import collections
import json
import math
from functools import cached_property

Message = collections.namedtuple("Message", "position client seq stamp_ns digest")
# `began` and `timeout` are those of the process. An offer with no answer has the outcome "killed" or "none".
Offer = collections.namedtuple(
    "Offer", "client seq digest sent began timeout answered told_seq outcome position duplicate reason"
)
Reader = collections.namedtuple("Reader", "name start lines events ended status")
Outage = collections.namedtuple("Outage", "kind began ended")


class NoEvidence(Exception):
    """The record lacks what a rule needs."""


class Record:
    def __init__(self, files, observations):
        self.files, self.observations = files, observations

    @classmethod
    def read(cls, folder):
        paths = [
            path
            for pattern in ("pub-*", "sub-*", "replay-*", "part-*", "marks", "node-*.log")
            for path in sorted(folder.glob(pattern))
        ]
        observations = collections.defaultdict(list)
        if (folder / "observations").exists():
            for name, value in map(json.loads, (folder / "observations").read_text().splitlines()):
                observations[name].append(value)
        # Only whole lines count, since a recorder may have been killed.
        return cls({path.name: path.read_text(errors="replace").split("\n")[:-1] for path in paths}, dict(observations))

    def named(self, prefix):
        return [name for name in self.files if name.startswith(prefix)]

    def every(self, name):
        """All observations of that name, of which there must be at least one."""
        if not self.observations.get(name):
            raise NoEvidence(f"'{name}' was never observed")
        return self.observations[name]

    def one(self, name):
        return self.every(name)[-1]

    @cached_property
    def marks(self):
        return [(float(when), text) for when, text in (line.split(" ", 1) for line in self.files.get("marks", []))]

    @cached_property
    def outages(self):
        """From `down` to `up` there is no majority. From `break` to `up` there may be none."""
        ups = [when for when, text in self.marks if text == "up"]
        return [
            Outage(text, when, min((up for up in ups if up > when), default=math.inf))
            for when, text in self.marks
            if text in ("down", "break")
        ]

    @cached_property
    def readers(self):
        return [self.reader(name) for name in self.named(("sub-", "replay-")) if self.files[name]]

    def reader(self, name):
        lines = self.files[name]
        events = [(float(line.split()[1]), line.split()[2]) for line in lines if line[0] == "V"]
        _, ended, status = lines[-1].split() if lines[-1][0] == "E" else (None, math.inf, None)
        return Reader(
            name, lines[0].split()[2], [line for line in lines if line[0] == "M"], events, float(ended), status
        )

    @cached_property
    def stream_lines(self):
        """The longest closing replay is the reference, with which every reader and every answer is compared."""
        lines = max((reader.lines for reader in self.readers if reader.name.startswith("replay-")), key=len, default=[])
        if not lines:
            raise NoEvidence("no closing replay delivered anything")
        return lines

    @cached_property
    def stream(self):
        return [
            Message(int(position), int(client), int(seq), int(stamp), digest)
            for _, position, client, seq, stamp, digest in map(str.split, self.stream_lines)
        ]

    @cached_property
    def by_number(self):
        return {(message.client, message.seq): message for message in self.stream}

    @cached_property
    def offers(self):
        offers = [offer for name in self.named("pub-") for offer in offers_in(int(name[4:]), self.files[name])]
        if not any(offer.outcome == "sequenced" for offer in offers):
            raise NoEvidence("nothing was acknowledged")
        return offers


def offers_in(client, lines):
    waiting, began, timeout = collections.deque(), None, None
    for line in lines + ["E inf unfinished"]:
        kind, when, *rest = line.split(" ", 6)
        if kind == "B":
            began, timeout = float(when), float(rest[0])
        elif kind == "S":
            waiting.append((client, int(rest[0]), rest[1], float(when), began, timeout))
        elif kind == "O":
            seq, outcome, position, duplicate, reason = rest
            yield Offer(
                *waiting.popleft(), float(when), number(seq), outcome, number(position), duplicate == "True", reason
            )
        else:
            while waiting:
                yield Offer(
                    *waiting.popleft(), float(when), None, "killed" if rest[0] == "-9" else "none", None, False, ""
                )


def number(text):
    return None if text == "None" else int(text)
