"""Rules for a service, whose outputs are compared with a model of Tally.java."""
from collections.abc import Iterator
from itertools import zip_longest

from kit.record import Record
from kit.recorder import digest
from kit.rules import demand, demand_none, forged, rule, summary
from kit.rules import doctoring as d

CLIENT = 900
TIMER_NS = 20_000_000


def expected_outputs(record: Record) -> Iterator[str]:
    timers, due_ns = 0, None
    for count, message in enumerate((message for message in record.stream if message.client != CLIENT), 1):
        if due_ns is None or message.stamp_ns >= due_ns:
            timers, due_ns = timers + (due_ns is not None), message.stamp_ns + TIMER_NS
        yield digest(b"%d %d" % (count, timers) + message.position.to_bytes(8, "little"), message.client)


def with_last_output(record: Record, copies: int, suffix: str = "") -> object:
    last = [line for line in record.stream_lines if line.split()[2] == str(CLIENT)][-1]
    return d.rewritten(record, record.named("replay-"), lambda old: [old + suffix] * copies if old == last else [old])


def lose_an_output(record: Record) -> object:
    return with_last_output(record, 0)


def repeat_an_output(record: Record) -> object:
    return with_last_output(record, 2)


def misaddress_an_output(record: Record) -> object:
    return with_last_output(record, 1, "0")


@rule(
    3,
    "a service's outputs are in the stream once each, in order and as its model has them, and no copy stops",
    "service-copies previous-release",
    lose_an_output,
    repeat_an_output,
    misaddress_an_output,
    forged("copy of the service", "status", 1),
)
def outputs_follow_the_model(record: Record) -> str:
    copies = record.every("copy of the service")
    for copy in copies:
        demand(copy["status"] is None, f"a copy stopped by itself: {summary(copy)}")
    starts = {line["start"] for copy in copies for line in copy["lines"]}
    demand(len(starts) > 1, "no copy started from a snapshot")
    outputs = [message.digest for message in record.stream if message.client == CLIENT]
    pairs = enumerate(zip_longest(outputs, expected_outputs(record)), 1)
    demand_none((f"number {seq} is {got}, not {wanted}" for seq, (got, wanted) in pairs if got != wanted), "differ")
    return f"{len(outputs):,} outputs, {len(starts) - 1} snapshots loaded"


@rule(
    3,
    "a copy of a service that differs from the stream stops, and says so",
    "service-copies",
    forged("differing copy", "status", None),
    forged("differing copy", "text", "OutOfMemoryError"),
)
def differing_copy_stops(record: Record) -> str:
    copy = record.one("differing copy")
    demand(copy["status"] == 1 and "DivergenceException" in copy["text"], summary(copy))
    return "exit 1"
