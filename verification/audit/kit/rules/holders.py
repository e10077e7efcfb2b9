"""Rules for who holds a client ID, and for when a gateway is called silent. Each ID is used by one thread."""
from collections.abc import Callable, Iterator
from typing import Any

from kit.record import Record
from kit.rules import demand, demand_none, forged, rule
from kit.rules.filters import EARLIEST_SILENCE_S

SCOPE = "holders holders-in-an-upgrade"
USES = "use of an ID"
OPENINGS = "open", "resume", "take"
# An opening whose outcome is in doubt may take effect for as long as a datagram can wait in a stopped node's socket.
DOUBT_S = 10
Use = dict[str, Any]


def has_opened(use: Use) -> bool:
    return use["verb"] in OPENINGS and "error" not in use


def is_in_doubt(use: Use) -> bool:
    return use.get("error") == "UnsettledOpeningException" or (
        use["verb"] in OPENINGS and use.get("ended by") == "OPEN_AGAIN"
    )


def with_past(record: Record) -> Iterator[tuple[Use, Use, list[Use]]]:
    """Each use, the one that gave it its gateway or holder (or itself), and the attempts to open that ID before it."""
    named: dict[str, Use] = {}
    attempts: dict[int, list[Use]] = {}
    for use in record.every(USES):
        named.setdefault(use["name"], use)
        yield use, named[use.get("source") or use["name"]], attempts.setdefault(use["client"], [])
        if use["verb"] in OPENINGS:
            attempts[use["client"]].append(use)


def is_replaced(origin: Use, attempts: list[Use]) -> bool:
    return any(has_opened(other) for other in attempts if other["began"] > origin["began"])


def names_a_lost_holder(origin: Use, attempts: list[Use]) -> bool:
    """A question after a loss may find a holder from before it. That one can be taken over, but not resumed."""
    earlier = [
        other for other in attempts if other["began"] <= origin["began"] and (has_opened(other) or is_in_doubt(other))
    ]
    return bool(earlier) and earlier[-1].get("history", origin["history"]) != origin["history"]


def may_be_replaced(record: Record, origin: Use, use: Use, attempts: list[Use]) -> bool:
    return (
        is_replaced(origin, attempts)
        or any(is_in_doubt(other) for other in attempts if other["ended"] > origin["began"] - DOUBT_S)
        or any(origin["began"] < loss + DOUBT_S and loss < use["ended"] for loss in record.observations.get("loss", []))
        or origin["route"] == "passing"
    )


def changed(what: str, fits: Callable[[Use, Use, list[Use]], object], **fields: object) -> Callable[[Record], Record]:
    """A doctoring that changes the first use that fits. A field that is None is taken out."""

    def doctor(record: Record) -> Record:
        chosen = next(use for use, origin, attempts in with_past(record) if fits(use, origin, attempts))
        edit = {name: value for name, value in {**chosen, **fields}.items() if value is not None}
        uses = [edit if use is chosen else use for use in record.every(USES)]
        return Record(record.files, {**record.observations, USES: uses})

    doctor.__doc__ = what
    return doctor


def followed(record: Record) -> list[Use]:
    """What the readers got, in order. That includes messages which were given up in the loss."""
    lines = {line["position"]: line for seen in record.every("followed") for line in seen["lines"] if "time" in line}
    return [lines[position] for position in sorted(lines)]


def with_lines(what: str, change: Callable[[list[Use], Record], list[Use]]) -> Callable[[Record], Record]:
    def doctor(record: Record) -> Record:
        return Record(record.files, {**record.observations, "followed": [{"lines": change(followed(record), record)}]})

    doctor.__doc__ = what
    return doctor


def is_late_message(use: Use, origin: Use, attempts: list[Use]) -> bool:
    return use["verb"] == "publish" and (is_replaced(origin, attempts) or origin["route"] == "passing")


def with_a_late_message(lines: list[Use], record: Record) -> list[Use]:
    late = next(use for use, origin, attempts in with_past(record) if is_late_message(use, origin, attempts))
    return [*lines, {"position": 1, "time": 0, "client": late["client"], "seq": 1, "digest": late["digest"]}]


@rule(
    3,
    "a client ID's generations rise within a history, also after a revocation has freed it",
    SCOPE,
    changed(
        "uses a generation again", lambda use, _, past: has_opened(use) and any(map(has_opened, past)), generation=1
    ),
    forged("freed ID", "asked.generation", 3),
    figure="{:,} openings",
    combine=sum,
)
def generations_rise(record: Record) -> int:
    freed = record.every("freed ID")
    demand_none((one for one in freed if one["asked"].get("generation") != 0), "revocations freed nothing")
    excused = {one["client"] for one in freed if one["may recount"]}
    openings = [use for use in record.every(USES) if has_opened(use) and use["client"] not in excused]
    highest: dict[tuple[int, int], int] = {}
    for use in openings:
        before = highest.get((use["client"], use["history"]), 0)
        demand(use["generation"] > before, f"after generation {before} came {use}")
        highest[use["client"], use["history"]] = use["generation"]
    return len(openings)


@rule(
    3,
    "a resume or take-over succeeds only from the present holder, in its history, and is not refused without cause",
    SCOPE,
    changed(
        "resumes a past holder",
        lambda use, origin, past: use["verb"] == "resume" and is_replaced(origin, past),
        error=None,
        history=0,
    ),
    changed("resumes across a loss", lambda use, *_: use["verb"] == "resume" and has_opened(use), history=-7),
    changed(
        "refuses the present holder",
        lambda use, *_: use["verb"] == "resume" and has_opened(use),
        error="NotResumedException",
    ),
    figure="{:,} attempts",
    combine=sum,
)
def only_the_present_holder_is_replaced(record: Record) -> int:
    tried = 0
    for use, origin, attempts in with_past(record):
        if not use.get("source"):
            continue
        tried += 1
        if use["verb"] == "resume" and names_a_lost_holder(origin, attempts):
            demand(not has_opened(use), f"{use} resumed a holder from before the loss")
        elif has_opened(use):
            demand(not is_replaced(origin, attempts), f"{use} displaced a later holder than {origin}")
            demand(use["history"] == origin["history"], f"{use} is in another history than {origin}")
        elif use["error"] == "NotResumedException" or use.get("ended by") == "FENCED":
            demand(may_be_replaced(record, origin, use, attempts), f"{use}, though nobody had opened since {origin}")
    return tried


@rule(
    3,
    "a replaced or revoked gateway gets nothing in, no other is fenced, and a new one learns the last number",
    SCOPE,
    changed("acknowledges a replaced gateway", is_late_message, outcome="sequenced"),
    with_lines("lets a replaced gateway's message in", with_a_late_message),
    changed(
        "fences the present holder",
        lambda use, *_: use.get("outcome") == "sequenced",
        **{"outcome": "unknown", "ended by": "FENCED"},
    ),
    changed("moves an acknowledgment", lambda use, *_: use.get("outcome") == "sequenced", position=1),
    changed("forgets a number", lambda use, *_: has_opened(use) and use["last"] > 0, last=0),
    figure="{:,} messages",
    combine=sum,
)
def fences_are_exact(record: Record) -> int:
    stream = {line["digest"]: line for line in followed(record) if "digest" in line}
    losses, sent = record.observations.get("loss", []), 0
    last: dict[tuple[int, int], int] = {}
    for use, origin, attempts in with_past(record):
        if use["verb"] != "publish":
            if has_opened(use):
                told = last.get((use["client"], use["history"]), 0)
                demand(use["last"] >= told, f"number {told} had been acknowledged before {use}")
            continue
        sent += 1
        line = stream.get(use["digest"])
        if is_late_message(use, origin, attempts):
            demand(use["outcome"] != "sequenced" and not line, f"{use} got in after its gateway's end")
        elif use["outcome"] == "sequenced":
            last[use["client"], origin["history"]] = use["seq"]
            is_lost = not line and any(abs(use["ended"] - loss) < DOUBT_S for loss in losses)
            is_there = line and (line["position"], line["seq"]) == (use["position"], use["seq"])
            demand(is_there or is_lost, f"{use} is {line} in the stream")
        elif use.get("ended by") == "FENCED":
            demand(may_be_replaced(record, origin, use, attempts), f"{use}, though nobody had opened since {origin}")
    return sent


def departures(record: Record, client: int) -> list[Use]:
    return [
        line for line in followed(record) if line.get("client") == client and line.get("event") in ("silent", "closed")
    ]


def with_an_idle_one_silent(lines: list[Use], record: Record) -> list[Use]:
    return [*lines, {"position": 1, "time": 0, "client": record.one("idle gateway")["client"], "event": "silent"}]


@rule(
    2,
    "whatever else changes, a dead gateway is `silent` once, and not too early; a live, idle one never is",
    SCOPE,
    with_lines("calls an idle gateway silent", with_an_idle_one_silent),
    with_lines("reports no death", lambda lines, _: [line for line in lines if line.get("event") != "silent"]),
    forged("dead gateway", "killed", lambda when: when + 60),
    forged("dead gateway", "awaited until", lambda when: when - 60),
    figure="{} deaths",
    combine=sum,
)
def only_the_dead_are_silent(record: Record) -> int:
    for idle in record.every("idle gateway"):
        early = (line for line in departures(record, idle["client"]) if line["time"] / 1e9 < idle["until"])
        demand_none(early, "events say that a live gateway has gone")
    for dead in record.every("dead gateway"):
        events = departures(record, dead["client"])
        demand([line["event"] for line in events] == ["silent"], f"{dead} has the events {events}")
        stamp = events[0]["time"] / 1e9
        demand(dead["killed"] + EARLIEST_SILENCE_S <= stamp <= dead["awaited until"], f"{dead} was silent at {stamp}")
    return len(record.every("dead gateway"))
