"""Rules for retries and look-ups of old numbers, for what has expired, and for clients that outlive a rollback."""
from typing import Any

from kit.record import Record
from kit.rules import delivered, demand, demand_none, forged, identity, mentions, rule, sequenced, summary
from kit.rules import doctoring as d
from kit.rules.history import LOST
from kit.rules.nodes import DELIVERY


def demand_error(result: dict[str, Any], what: str, words: str = "") -> None:
    demand(
        result["status"] == 1 and not delivered(result) and mentions(result["text"], words),
        f"{what}: {summary(result)}",
    )


@rule(
    3,
    "a retry of a number that only the cold tier has gets its first position, or with other bytes is refused",
    "old-numbers",
    forged("old retries", "lines.-1.position", 1),
    forged("old retries", "lines.-1.duplicate", False),
    forged("old retries", "lines", lambda lines: lines[:-1]),
    forged("old conflict", "lines.0.outcome", "unknown"),
    figure="{:,} retries",
)
def old_retries_are_duplicates(record: Record) -> int:
    for result in record.every("old retries"):
        demand(len(sequenced(result)) == len(result["sent"]), summary(result))
        demand_none(
            (
                line
                for line in result["lines"]
                if not line["duplicate"] or line["position"] != record.by_number[result["client"], line["seq"]].position
            ),
            "retries were not given their first position",
        )
    for result in record.every("old conflict"):
        demand([line["outcome"] for line in result["lines"]] == ["refused"], f"other bytes: {result['lines']}")
    return sum(len(result["sent"]) for result in record.every("old retries"))


@rule(
    2,
    "a reader can start at a client's number; one that is not there yet, or not its key's, is an error",
    "old-numbers",
    forged("look-up", "lines", lambda lines: lines[1:]),
    forged("look-up", "seq", lambda seq: seq + 1),
    forged("look-up", "status", 1),
    forged("false look-up", "lines", DELIVERY),
    figure="{} look-ups",
)
def lookups_start_at_their_number(record: Record) -> int:
    for seen in record.every("look-up"):
        got = list(map(identity, delivered(seen)))
        own = [identity(one._asdict()) for one in record.stream if one.client == seen["client"]]
        what = f"from client {seen['client']}'s number {seen['seq']}"
        demand(seen["status"] == 0 and got, f"{what}: {summary(seen)}")
        demand(got == own[seen["seq"] - 1 :][: len(got)], f"{what}, it got other messages, beginning with {got[0]}")
    for result in record.every("false look-up"):
        demand_error(result, "a look-up that must fail")
    return len(record.every("look-up"))


def bring_expired_back(record: Record) -> Any:
    return forged("after an expiry", "replay.lines", record.one("after an expiry")["acknowledged"])(record)


@rule(
    2,
    "what `expire` has taken stays gone on every node: one that was down, got an old folder back, or was wiped",
    "expiry-stays expiry-in-an-upgrade",
    bring_expired_back,
    forged("after an expiry", "replay.lines", lambda lines: lines[1:-1]),
    forged("after an expiry", "of the first.0.lines", DELIVERY),
    forged("after an expiry", "of the first.1.status", 0),
    figure="{:,} messages stayed gone",
)
def expired_stays_gone(record: Record) -> int:
    counts = set()
    for seen in record.every("after an expiry"):
        stream, kept = (list(map(identity, lines)) for lines in (seen["acknowledged"], delivered(seen["replay"])))
        demand(seen["replay"]["status"] == 0, f"after {seen['after']}: {summary(seen['replay'])}")
        demand(
            len(stream) // 2 <= len(kept) < len(stream), f"after {seen['after']}, a node served {len(kept)} messages"
        )
        demand(kept == stream[-len(kept) :], f"after {seen['after']}, a replay differs from the end of the stream")
        for result in seen["of the first"]:
            demand_error(result, f"after {seen['after']}", "expired")
        counts.add(len(stream) - len(kept))
    demand(len(counts) == 1, f"the nodes left out different numbers of messages: {sorted(counts)}")
    return min(counts)


@rule(
    2,
    "no reader gets what the last release expired from an upgraded node that missed it, or from its relay or standby",
    "expiry-in-an-upgrade",
    forged("while withheld", "", lambda positions: [*positions, 0]),
    forged("while withheld", "", []),
    figure="{} readers began after them",
)
def missed_order_is_withheld(record: Record) -> int:
    kept = delivered(record.one("after an expiry")["replay"])[0]["position"]
    for firsts in record.every("while withheld"):
        demand(firsts, "no reader got anything")
        demand_none((position for position in firsts if position < kept), f"readers began before {kept}")
    return sum(map(len, record.every("while withheld")))


def erase_reports_from_the_logs(record: Record) -> Any:
    return d.rewritten(record, record.named("node-"), lambda line: [] if mentions(line, "client") else [line])


@rule(
    3,
    "after an unannounced rollback, a gateway that was told more ends as lost, gets nothing in, and is named in a log",
    "rolled-back",
    forged("gateway that was told more", "lines.-1.outcome", "sequenced"),
    forged("gateway that was told more", "lines.-1.reason", "an earlier number is missing"),
    forged("gateway that was told more", "replay.lines", lambda lines: lines + DELIVERY * 10),
    erase_reports_from_the_logs,
    figure="{} gateways",
)
def told_gateway_ends(record: Record) -> int:
    log = "\n".join(line for name in record.named("node-") for line in record.files[name])
    for seen in record.every("gateway that was told more"):
        demand(len(seen["lines"]) == len(seen["sent"]), f"client {seen['client']} lacks outcomes: {summary(seen)}")
        later = seen["lines"][-seen["sent since"] :]
        demand_none(
            (line for line in later if line["outcome"] == "sequenced" or not mentions(line["reason"], LOST)),
            f"outcomes of client {seen['client']} did not say so",
        )
        demand(
            len(delivered(seen["replay"])) < len(sequenced(seen)), f"client {seen['client']} has as many in as before"
        )
        kept = [line["digest"] for line in delivered(seen["replay"])]
        demand(kept == seen["sent"][: len(kept)], f"the stream has other messages of client {seen['client']}")
        demand(mentions(log, rf"client {seen['client']}\b"), f"no log names client {seen['client']}")
    return len(record.every("gateway that was told more"))


@rule(
    2,
    "a bookmark whose message was rolled back is an error, although the stream has passed its position again",
    "rolled-back",
    forged("bookmark after a rollback", "status", 0),
    forged("bookmark after a rollback", "lines", DELIVERY),
)
def bookmark_shows_a_rollback(record: Record) -> str:
    demand_error(record.one("bookmark after a rollback"), "the resume")
    return "exit 1"
