"""Rules for lists of cold stores, the upload of the unfinished segment, `expire`, and the IDs of streams."""
from kit.record import Record
from kit.rules import delivered, demand, demand_none, forged, identity, mentions, rule, summary
from kit.rules.nodes import DELIVERY
from kit.rules.stream import acknowledged
from kit.scenarios.stores import REPLAYED_BYTES


@rule(
    1,
    "while one of two cold stores is away, a replay gets from the other what no node has any more",
    "two-cold-stores",
    forged("faulty store", "replay.status", None),
    forged("faulty store", "replay.lines", lambda lines: lines[1:]),
    forged("faulty store", "was cold", False),
    figure="{} replays",
)
def other_store_serves(record: Record) -> int:
    wanted = [identity(message._asdict()) for message in record.stream if message.position < REPLAYED_BYTES]
    for seen in record.every("faulty store"):
        demand(seen["was cold"], "a node still had the first segment")
        demand(seen["replay"]["status"] == 0, summary(seen["replay"]))
        demand(list(map(identity, delivered(seen["replay"]))) == wanted, "the replay differs from the stream")
    return len(record.every("faulty store"))


@rule(
    1,
    "segments that one of two cold stores has lost are put back with no operator",
    "two-cold-stores",
    forged("faulty store", "mended after", None),
    figure="`verify` passed within {} s",
)
def stores_mend_each_other(record: Record) -> float:
    delays_s = [seen["mended after"] for seen in record.every("faulty store")]
    demand(None not in delays_s, "`verify` still failed 30 s after the killed leader was back")
    return float(max(delays_s))


@rule(
    1,
    "the cold tier gets each acknowledged message within a minute, with no `seal` and no full segment",
    "unsealed-cold-tier",
    forged("from the store alone", "replay.lines", lambda lines: lines[:1]),
    forged("from the store alone", "owed before", 0),
    figure="{:,} messages were that old",
)
def cold_tier_is_recent(record: Record) -> int:
    seen = record.one("from the store alone")
    owed = {identity(offer._asdict()) for offer in acknowledged(record) if offer.answered < seen["owed before"]}
    demand(owed, "no message was a minute old")
    demand_none(sorted(owed - set(map(identity, delivered(seen["replay"])))), "were not restored")
    return len(owed)


@rule(
    1,
    "`expire` deletes nothing without `--yes`, and nothing from its position on; what it has deleted is an error",
    "expired-and-refounded",
    forged("expired by hand", "after the preview.lines", lambda lines: lines[1:]),
    forged("expired by hand", "replays.2.lines", lambda lines: lines[-1:]),
    forged("expired by hand", "replays.0.lines", lambda lines: lines[:-2] + lines[-1:]),
    forged("expired by hand", "from the first position.status", 0),
    figure="{:,} messages stayed",
)
def expiry_takes_only_what_was_ordered(record: Record) -> int:
    seen = record.one("expired by hand")
    stream, gone = list(map(identity, seen["acknowledged"])), seen["from the first position"]
    demand(list(map(identity, delivered(seen["after the preview"]))) == stream, "the preview changed the stream")
    for replay in seen["replays"]:
        kept = list(map(identity, delivered(replay)))
        demand(replay["status"] == 0 and kept and kept[0][0] <= seen["border"], f"a replay: {summary(replay)}")
        demand(kept == stream[-len(kept) :], "a replay differs from the end of the stream")
    demand(gone["status"] == 1 and not delivered(gone) and mentions(gone["text"], "expired"), summary(gone))
    return len(kept)


@rule(
    2,
    "after `format`, neither a running subscriber nor one that names the old stream's ID gets the new stream",
    "expired-and-refounded",
    forged("another stream", "before.status", 1),
    forged("another stream", "after.lines", DELIVERY),
    forged("another stream", "running.status", None),
    forged("another stream", "running.lines", lambda lines: lines + DELIVERY),
)
def streams_are_kept_apart(record: Record) -> str:
    before, after, running = (record.one("another stream")[name] for name in ("before", "after", "running"))
    demand(before["status"] == 0 and delivered(before), f"with the right ID: {summary(before)}")
    demand(after["status"] == 1 and not delivered(after), f"with the old ID: {summary(after)}")
    demand(running["status"] == 1 and len(delivered(running)) == 1, f"the running one: {summary(running)}")
    return "both exit 1"
