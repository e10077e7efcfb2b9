"""Rules for `seal`, `backup` and `restore`. A restore is from the last head that was observed."""
from typing import Any

from kit.record import Record
from kit.rules import delivered, demand, demand_none, forged, identity, mentions, rule, sequenced, summary
from kit.rules.nodes import DELIVERY
from kit.rules.stream import acknowledged

SCOPE = "restored-backup restored-cold-tier"


def position_of(head: dict[str, Any]) -> int:
    demand(head["result"]["status"] == 0, f"`{head['verb']}`: {summary(head['result'])}")
    return int(head["result"]["lines"][-1]["position"])


def in_every_replay(change: Any) -> Any:
    """A doctoring that changes the messages of all the restored nodes alike."""
    return forged("restored", "replays", lambda replays: [{**one, "lines": change(delivered(one))} for one in replays])


@rule(
    1,
    "while a node fails, `seal` and `backup` print a head that covers all that was acknowledged before they began",
    SCOPE,
    forged("head", "result.status", 1),
    forged("head", "result.lines.-1.position", lambda position: position // 2),
    figure="{} heads",
    combine=sum,
)
def heads_cover_what_was_acknowledged(record: Record) -> int:
    heads = record.every("head")
    for head in heads:
        end = position_of(head)
        demand_none(
            (offer for offer in acknowledged(record) if offer.answered < head["began"] and offer.position >= end),
            f"earlier acknowledgments lie beyond the head at {end} that `{head['verb']}` printed",
        )
    return len(heads)


@rule(
    1,
    "a backup that is killed leaves the one before it whole",
    "restored-backup",
    forged("interrupted backup", "status", 1),
)
def interrupted_backup_harms_nothing(record: Record) -> str:
    result = record.one("interrupted backup")
    demand(result["status"] == 0, f"`verify --backup`: {summary(result)}")
    return "verified against its head"


@rule(
    1,
    "every restored node has each message before the head, as it was acknowledged and as a subscriber had read it",
    SCOPE,
    forged("restored", "replays.2.lines", lambda lines: lines[len(lines) // 2 :]),
    in_every_replay(lambda lines: lines[: len(lines) // 2]),
    in_every_replay(lambda lines: lines[:1] + lines),
    in_every_replay(lambda lines: [{**lines[0], "digest": "0"}, *lines[1:]]),
    figure="{:,} messages",
    combine=sum,
)
def restore_keeps_all_before_the_head(record: Record) -> int:
    replays, end = record.one("restored")["replays"], position_of(record.one("head"))
    stream = list(map(identity, delivered(replays[0])))
    for replay in replays:
        demand(replay["status"] == 0, f"a replay: {summary(replay)}")
        demand(list(map(identity, delivered(replay))) == stream, "the restored nodes' streams differ")
    covered = {identity(offer._asdict()) for offer in acknowledged(record) if offer.position < end}
    demand_none(sorted(covered - set(stream)), "acknowledged messages are lost, moved or changed")
    read = [
        (int(position), int(client), int(seq), digest)
        for _, position, client, seq, _, digest in map(str.split, record.reader("sub-start").lines)
    ]
    demand_none((pair for pair in zip(stream, read) if pair[0] != pair[1]), "messages differ from what was read")
    return len(stream)


@rule(
    2,
    "after a restore, new messages get positions beyond any that was acknowledged before",
    SCOPE,
    forged("restored", "new.lines.0.position", 64),
    forged("restored", "new.status", 1),
    figure="{} restores",
    combine=sum,
)
def restore_reuses_no_position(record: Record) -> int:
    new, last = record.one("restored")["new"], max(offer.position for offer in acknowledged(record))
    demand(new["status"] == 0 and sequenced(new), f"publishing: {summary(new)}")
    demand_none((line for line in sequenced(new) if line["position"] <= last), f"new messages lie before {last}")
    return 1


@rule(
    2,
    "after a restore, `verify --head` confirms the heads from before it, and no other",
    SCOPE,
    forged("restored", "true heads.0.status", 1),
    forged("restored", "false head.status", 0),
    figure="{} heads",
    combine=sum,
)
def heads_outlive_a_restore(record: Record) -> int:
    seen = record.one("restored")
    demand_none((summary(result) for result in seen["true heads"] if result["status"] != 0), "were not confirmed")
    demand(seen["false head"]["status"] == 1, f"a head with another's hash: {summary(seen['false head'])}")
    return len(seen["true heads"])


@rule(
    3,
    "a retry of a restored message is a duplicate, and gets its first position",
    SCOPE,
    forged("restored", "retries.lines.0.duplicate", False),
    forged("restored", "retries.lines.0.position", 1),
    figure="{} retries",
    combine=sum,
)
def restore_keeps_numbers(record: Record) -> int:
    first, retries = (record.one("restored")[name] for name in ("first copies", "retries"))
    duplicates = [identity(line) for line in sequenced(retries) if line["duplicate"]]
    demand(duplicates == list(map(identity, sequenced(first))), f"the retries: {summary(retries)}")
    return len(duplicates)


@rule(
    8,
    "a revoked key stays revoked after a restore, and `sub` says so, with `--to-end` too",
    SCOPE,
    forged("restored", "revoked key.status", 0),
    forged("restored", "revoked key.lines", DELIVERY),
    forged("restored", "revoked key's replay.text", "No node answered."),
    figure="{} restores",
    combine=sum,
)
def restore_keeps_revocations(record: Record) -> int:
    for name in "revoked key", "revoked key's replay":
        result = record.one("restored")[name]
        is_told = result["status"] == 1 and not delivered(result) and mentions(result["text"], "revoked")
        demand(is_told, f"the {name}: {summary(result)}")
    return 1
