"""Rules for publishers that are ended: twins that differ, and all that opened before an accepted loss."""
from typing import Any

from kit.record import Record
from kit.rules import delivered, demand, demand_none, forged, mentions, rule, sequenced, summary
from kit.rules.doctoring import rewritten
from kit.rules.history import LOST, NO_ROOM

TWINS = "differing twins"
OLD_PUBLISHER = "publisher from before the loss"
NEW_PUBLISHER = "publisher opened after the loss"


def digests(replay: dict[str, Any]) -> list[str]:
    return [line["digest"] for line in delivered(replay)]


def erase_shut_outs_from_the_logs(record: Record) -> Record:
    doctored: Record = rewritten(record, record.named("node-"), lambda line: [] if "shut out" in line else [line])
    return doctored


@rule(
    3,
    "of twins that differ, one carries on and the other gets nothing more in, across fail-overs and a reboot of all",
    "differing-twins",
    forged(TWINS, "replay.lines.-1.digest", "0"),
    forged(TWINS, "replay.lines", lambda lines: lines[:-1]),
    forged(TWINS, "twins.0.lines.-1.outcome", "unknown"),
    forged(TWINS, "twins.0.lines.-1.position", 1),
)
def one_twin_carries_on(record: Record) -> str:
    for seen in record.every(TWINS):
        winner = seen["twins"][0]
        demand(digests(seen["replay"]) == winner["sent"], f"client {winner['client']}'s messages are not one twin's")
        demand(
            [line["position"] for line in sequenced(winner)]
            == [line["position"] for line in delivered(seen["replay"])],
            f"the twin whose copies are in the stream was not told their positions: {summary(winner)}",
        )
    return f"{len(record.every(TWINS))} pairs"


@rule(
    3,
    "a twin that differs is told that it is shut out, and never that other bytes are sequenced; a node logs it",
    "differing-twins",
    forged(TWINS, "twins.1.lines.-1.outcome", "sequenced"),
    forged(TWINS, "twins.1.lines.-1.reason", NO_ROOM),
    forged(TWINS, "twins.1.lines.0.outcome", "refused"),
    forged(TWINS, "twins.1.lines", lambda lines: lines[:-1]),
    erase_shut_outs_from_the_logs,
)
def differing_twin_is_told(record: Record) -> str:
    log = "\n".join(line for name in record.named("node-") for line in record.files[name])
    for seen in record.every(TWINS):
        loser = seen["twins"][1]
        demand(loser["status"] == 1 and len(loser["lines"]) == len(loser["sent"]), summary(loser))
        demand_none(
            (
                line
                for line, sent, first in zip(loser["lines"], loser["sent"], digests(seen["replay"]))
                if line["outcome"] == ("refused" if sent == first else "sequenced")
            ),
            "outcomes were false",
        )
        demand(mentions(loser["lines"][-1].get("reason"), "shut out"), f"its last outcome: {loser['lines'][-1]}")
        demand(mentions(log, rf"client {loser['client']}\b.*shut out"), f"no log names client {loser['client']}")
    return f"{len(record.every(TWINS))} twins"


@rule(
    3,
    "after a shut-out, a new twin that agrees with the stream can publish",
    "differing-twins",
    forged("twin that rejoins", "lines.-1.outcome", "unknown"),
    forged("twin that rejoins", "lines.-1.duplicate", True),
)
def new_twin_rejoins(record: Record) -> str:
    result = record.one("twin that rejoins")
    demand(len(sequenced(result)) == len(result["sent"]) and not result["lines"][-1]["duplicate"], summary(result))
    return f"{len(result['sent'])} messages"


@rule(
    3,
    "an accepted loss ends every publisher, also one that lost nothing, and each later message says so",
    "publishers-after-a-loss",
    forged(OLD_PUBLISHER, "lines.-1.outcome", "sequenced"),
    forged(OLD_PUBLISHER, "lines.-1.reason", "this sequence number is in the stream with other bytes"),
    forged(OLD_PUBLISHER, "lines", lambda lines: lines[:-1]),
)
def loss_ends_every_publisher(record: Record) -> str:
    for seen in record.every(OLD_PUBLISHER):
        demand(len(seen["lines"]) == len(seen["sent"]), f"{seen['what']} lacks outcomes: {summary(seen)}")
        demand_none(
            (
                line
                for line in seen["lines"][-seen["sent since"] :]
                if line["outcome"] == "sequenced" or not mentions(line["reason"], LOST)
            ),
            f"outcomes of {seen['what']} did not say so",
        )
    return f"{len(record.every(OLD_PUBLISHER))} publishers"


@rule(
    3,
    "after an accepted loss, ended publishers get nothing in, and a new one goes on from the last surviving number",
    "publishers-after-a-loss",
    forged(NEW_PUBLISHER, "lines.0.seq", 1),
    forged(NEW_PUBLISHER, "replay.lines", lambda lines: lines + lines[-1:]),
    forged(NEW_PUBLISHER, "replay.lines.-1.digest", "0"),
)
def new_publisher_goes_on(record: Record) -> str:
    for seen in record.every(NEW_PUBLISHER):
        numbers = [line["seq"] for line in sequenced(seen)]
        demand(numbers == [len(seen["survived"]) + 1], f"client {seen['client']} got {numbers}: {summary(seen)}")
        demand(
            digests(seen["replay"]) == seen["survived"] + seen["sent"],
            f"the stream has other messages of client {seen['client']}",
        )
    return f"{len(record.every(NEW_PUBLISHER))} client IDs"
