"""Rules for filtered readers, limited keys and the stream's events."""
from collections.abc import Callable
from typing import Any

from kit.parts import Part, entries
from kit.record import Record
from kit.rules import delivered, demand, demand_none, forged, rule, summary
from kit.rules import doctoring as d

SCOPE = "filtered-readers"
EVERYTHING = "part-everything"
ENTRIES_OF_DEPARTING_CLIENTS = {
    1: "message closed",
    2: "message silent",
    3: "message silent message silent",
    4: "message",
}
# The timeout of 3 s counts from a gateway's last report, and it sends two a second. The event may be 0.4 s late.
EARLIEST_SILENCE_S, LATEST_SILENCE_S = 2.5, 3.4
Lines = list[str]


def edited(name: str, what: str, change: Callable[[Lines, Record], Lines]) -> Callable[[Record], Record]:
    """A doctoring that changes the messages and events that one reader got."""

    def doctor(record: Record) -> Record:
        first, *middle, last = record.files[name]
        return Record({**record.files, name: [first, *change(entries(middle), record), last]}, record.observations)

    doctor.__doc__ = f"{what} in {name}"
    return doctor


def of_kind(kind: str, lines: Lines) -> Lines:
    return [line for line in lines if line[0] == kind]


def of_client(client: int, lines: Lines) -> Lines:
    return [line for line in lines if line.split()[2] == str(client)]


def with_a_foreign_message(lines: Lines, record: Record) -> Lines:
    own = set(lines)
    foreign = next(line for line in record.stream_lines if line not in own)
    return sorted([*lines, foreign], key=lambda line: int(line.split()[1]))


def with_a_false_silence(lines: Lines, _: Record) -> Lines:
    at = lines.index(of_kind("M", of_client(100, lines))[-1])
    return [*lines[:at], "N 0 100 silent 0", *lines[at:]]


def end_a_filtered_reader_early(record: Record) -> object:
    return d.rewritten(record, ["part-key"], lambda line: ["E 0 1"] if line[0] == "E" else [line])


@rule(
    2,
    "a reader with a filter or a limited key gets exactly its messages and events, in order and to the end",
    f"{SCOPE} previous-release",
    edited("part-key", "skips a delivery", lambda lines, _: lines[:9] + lines[10:]),
    edited("part-key", "delivers twice", lambda lines, _: lines[:10] + lines[9:]),
    edited("part-key", "reorders deliveries", lambda lines, _: [*lines[:8], lines[9], lines[8], *lines[10:]]),
    edited("part-key", "changes the topic", lambda lines, _: [line.replace("@0", "@1") for line in lines]),
    edited("part-key", "leaves the events out", lambda lines, _: of_kind("M", lines)),
    edited("part-key", "stops short", lambda lines, _: lines[: lines.index(of_kind("M", lines)[-1])]),
    edited("part-key", "leaks a message", with_a_foreign_message),
    edited(EVERYTHING, "loses the messages", lambda lines, _: of_kind("N", lines)),
    end_a_filtered_reader_early,
    figure="{:,} deliveries",
)
def parts_are_exact(record: Record) -> int:
    everything, deliveries = entries(record.files[EVERYTHING]), 0
    demand(of_kind("M", everything) == record.stream_lines, "a replay with events has other messages than one without")
    finished = max(when for when, text in record.marks if text == "finished")
    for reader in record.every("part"):
        name, lines = reader["name"], record.files[reader["name"]]
        got, wanted = entries(lines), list(filter(Part(**reader["part"]).has, everything))
        demand_none(
            (f"'{one}' where its part has '{other}'" for one, other in zip(got, wanted + ["ended"]) if one != other),
            f"deliveries to {name} differ",
        )
        kind, ended, status = lines[-1].split()[:3]
        demand(kind == "E" and (status == "0" or float(ended) >= finished), f"{name} ended with '{lines[-1]}'")
        # Events may follow the last message after the live readers have been stopped.
        missing = wanted[len(got) :] if status == "0" else of_kind("M", wanted[len(got) :])
        demand_none(missing, f"never reached {name}")
        demand(of_kind("M", got), f"the stream has no message for {name}")
        deliveries += len(got)
    return deliveries


@rule(
    2,
    "an event precedes a gateway's first message and follows its last, and no outage makes a live gateway silent",
    SCOPE,
    edited(EVERYTHING, "drops the openings", lambda lines, _: [line for line in lines if " opened " not in line]),
    edited(EVERYTHING, "drops the last events", lambda lines, _: lines[: lines.index(of_kind("M", lines)[-1]) + 1]),
    edited(EVERYTHING, "calls a live gateway silent", with_a_false_silence),
    figure="{} events",
)
def events_frame_each_gateway(record: Record) -> int:
    everything = entries(record.files[EVERYTHING])
    for name in record.named("pub-"):
        own = of_client(int(name[4:]), everything)
        messages = of_kind("M", own)
        demand(" opened " in own[0], f"{name} has no `opened` before '{own[0]}'")
        demand(own[-1][0] == "N", f"no event follows the last message of {name}")
        if len(of_kind("B", record.files[name])) == 1:
            between = own[own.index(messages[0]) : own.index(messages[-1])]
            demand_none(of_kind("N", between), f"events interrupt {name}, which had one process throughout")
    return len(of_kind("N", everything))


@rule(
    8,
    "a limited key that asks for more gets an error, and no message",
    SCOPE,
    forged("read beyond a key's limit", "status", 0),
    forged("read beyond a key's limit", "lines", [{"position": 8}]),
)
def limited_key_gets_no_more(record: Record) -> str:
    result = record.one("read beyond a key's limit")
    demand(result["status"] == 1 and not delivered(result), summary(result))
    return "exit 1"


def with_silences_moved(seconds: float) -> Any:
    def move(line: dict[str, Any]) -> dict[str, Any]:
        return {**line, "time": line["time"] + seconds * 1e9} if line.get("event") == "silent" else line

    return forged("departures", "replay.lines", lambda lines: list(map(move, lines)))


@rule(
    2,
    "a closed gateway is `closed`; a dead or frozen one is `silent` after 3 s, but not fenced; an idle one neither",
    "departures",
    with_silences_moved(1),
    with_silences_moved(-1),
    forged("departures", "replay.lines", lambda lines: lines[:-1]),
    forged("departures", "replay.lines", lambda lines: lines + [{"event": "silent", "client": 4, "time": 0}]),
    figure="silent after at most {:.2f} s",
)
def departures_are_reported(record: Record) -> float:
    seen = record.one("departures")
    lines = [line for line in seen["replay"]["lines"] if line.get("event") != "opened"]
    for client, wanted in ENTRIES_OF_DEPARTING_CLIENTS.items():
        got = [line.get("event", "message") for line in lines if line.get("client") == client]
        demand(got == wanted.split(), f"the stream has {got} for client {client}")
    times = [line["time"] / 1e9 for line in lines if line.get("event") == "silent"][:2]
    demand(min(times) >= seen["from"] + EARLIEST_SILENCE_S, f"one was silent after {min(times) - seen['from']:.2f} s")
    demand(max(times) <= seen["to"] + LATEST_SILENCE_S, f"one was silent only after {max(times) - seen['to']:.2f} s")
    return float(max(times) - seen["to"])
