"""Rules for what lies beyond promise 1: when a majority of disks is gone, the cluster stops and says so."""
import re

from kit.rules import delivered, demand, demand_none, forged, identity, leaders, mentions, rule, sequenced, summary
from kit.rules.nodes import ACKNOWLEDGMENT, DELIVERY

LOST = r"\blost\b|\bloss\b"
COLD_TIER = r"cold|store"
EMPTY = "with a majority of disks empty"
ACCEPTING = "stale-survivor restored-copy behind-the-cold-tier"
OLD_DISK = "with a disk of the old history"
NO_ROOM = "the cluster has no room"


@rule(
    1,
    "with a majority of disks empty, a stale node or a restored copy never leads by itself",
    "stale-survivor restored-copy",
    forged(EMPTY, "statuses.0.leader", 2),
    forged(EMPTY, "pub.lines", ACKNOWLEDGMENT),
    figure="{} cases",
    combine=sum,
)
def empty_majority_waits(record):
    demand_none(
        (seen["case"] for seen in record.every(EMPTY) if leaders(seen["statuses"]) or sequenced(seen["pub"])), "led"
    )
    return len(record.every(EMPTY))


@rule(
    1,
    "`status` then names --accept-loss",
    "stale-survivor restored-copy",
    forged(EMPTY, "advice", "There is no leader."),
    figure="{} cases",
    combine=sum,
)
def status_names_the_flag(record):
    demand_none(
        (seen["advice"].partition("\n")[0] for seen in record.every(EMPTY) if "--accept-loss" not in seen["advice"]),
        "did not",
    )
    return len(record.every(EMPTY))


@rule(
    1,
    "while one disk is empty, `status` advises no second empty folder without a warning",
    "stale-survivor",
    forged(
        "advice with one disk empty and one node down",
        "",
        "Restart what is down, on an empty folder if its own is lost. With --trust-disk, messages may be lost.",
    ),
)
def status_warns_of_an_empty_folder(record):
    advice = record.one("advice with one disk empty and one node down")
    # A warning about --trust-disk is about something else.
    sentences = [sentence for sentence in re.split(r"(?<=\.)\s", advice) if "--trust-disk" not in sentence]
    warned = "--accept-loss" in advice or any(
        mentions(sentence, r"\blose|\bloss|messages|\bdo not\b") for sentence in sentences
    )
    demand(warned or not mentions(advice, "empty folder"), advice.partition("\n")[0])
    return "it warns" if warned else "it advises none"


@rule(
    1,
    "`format` refuses when the cold tier holds the cluster's history",
    "behind-the-cold-tier",
    forged("format behind the cold tier", "status", 0),
)
def format_refuses(record):
    result = record.one("format behind the cold tier")
    demand(result["status"] == 1 and mentions(result["text"], COLD_TIER), summary(result))
    return "exit 1"


@rule(
    1,
    "a cluster that is behind its cold tier has stopped serving within 12 s, and says why",
    "behind-the-cold-tier",
    forged("behind the cold tier", "pub.lines", ACKNOWLEDGMENT),
    forged("behind the cold tier", "statuses.0.leader", 0),
    forged("behind the cold tier", "logs", ["Node 0 leads"]),
)
def leader_stops(record):
    seen = record.one("behind the cold tier")
    demand(
        not sequenced(seen["pub"]) and not leaders(seen["statuses"]), "it still had a leader, or acknowledged a message"
    )
    demand(
        any(mentions(re.sub(r"/\S+", "", log), COLD_TIER) for log in seen["logs"]),
        "no node's log mentions the cold tier",
    )
    return "no leader"


@rule(
    1,
    "`verify --cluster` fails on a cluster that is behind its cold tier",
    "behind-the-cold-tier",
    forged("verify behind the cold tier", "status", 0),
)
def verify_fails(record):
    results = record.every("verify behind the cold tier")
    demand_none((summary(result) for result in results if result["status"] != 1), "runs did not exit 1")
    return f"exit 1: '{results[-1]['text']}'"


@rule(
    1,
    "--accept-loss on one node starts a history, the same on all, that keeps the longest copy within reach",
    ACCEPTING,
    forged("new history", "replays.2.lines", lambda lines: lines[1:]),
    forged("new history", "kept.0.digest", "0"),
    forged("new history", "new.0.digest", "0"),
    figure="{:,} messages kept",
    combine=sum,
)
def new_history_keeps_the_longest_copy(record):
    seen = record.one("new history")
    streams = [[identity(line) for line in delivered(replay)] for replay in seen["replays"]]
    demand_none(
        (summary(replay) for replay in seen["replays"] if replay["status"] != 0), "replays from the start failed"
    )
    demand(all(stream == streams[0] for stream in streams), "the nodes' replays differ")
    stream = set(streams[0])
    demand_none(
        (message for message in seen["kept"] if identity(message) not in stream),
        "messages were dropped, though a copy was within reach",
    )
    demand_none(
        (message for message in seen["new"] if identity(message) not in stream),
        "messages of the new history are not in it",
    )
    return len(seen["kept"])


@rule(
    1,
    "the node that is given --accept-loss logs what is lost",
    ACCEPTING,
    forged("log of the node that accepted the loss", "", "Node 2 was started with --accept-loss"),
    figure="{} logs",
    combine=sum,
)
def loss_is_logged(record):
    log = record.one("log of the node that accepted the loss").replace("--accept-loss", "")
    demand(
        any(mentions(line, LOST) and mentions(line, r"\s\d{5,}") for line in log.splitlines()),
        "no line mentions a loss and a position",
    )
    return 1


@rule(
    1,
    "a disk of the old history that comes back neither joins nor overrules the new one",
    "stale-survivor",
    forged(OLD_DISK, "statuses.0.nodes.0.role", "follower"),
    forged(OLD_DISK, "pub that needs it.lines", ACKNOWLEDGMENT),
    forged(OLD_DISK, "pub beside it.status", 1),
    forged(OLD_DISK, "after.lines", lambda lines: lines[1:]),
)
def old_disk_stays_out(record):
    seen = record.one(OLD_DISK)
    roles = {node["role"] for status in seen["statuses"] for node in status["nodes"] if node["id"] == seen["node"]}
    demand(not roles & {"leader", "follower"}, f"its roles were {sorted(roles)}")
    demand(seen["pub beside it"]["status"] == 0, f"the other two did not serve: {summary(seen['pub beside it'])}")
    demand(not sequenced(seen["pub that needs it"]), "it made a majority with one node of the new history")
    wanted = [identity(line) for line in delivered(seen["before"]) + seen["pub beside it"]["lines"]]
    demand(
        seen["before"]["status"] == 0
        and [identity(line) for line in delivered(seen["after"])][: len(wanted)] == wanted,
        "the stream changed",
    )
    return f"it was {' or '.join(sorted(roles))}"


@rule(
    1,
    "--accept-loss on a stale node, while the others are healthy, loses nothing",
    "needless-accept-loss",
    forged("after a needless --accept-loss", "replays.0.lines", lambda lines: lines[1:]),
)
def needless_flag_loses_nothing(record):
    seen = record.one("after a needless --accept-loss")
    for n, replay in enumerate(seen["replays"]):
        stream = set(map(identity, delivered(replay)))
        demand_none(
            (message for message in seen["acknowledged"] if identity(message) not in stream),
            f"messages are not on node {n}",
        )
    return f"{len(seen['acknowledged']):,} messages kept"


@rule(
    2,
    "the new history uses no position that the old one had reached",
    ACCEPTING,
    forged("new history", "new.0.position", 8),
    figure="positions jumped by at least {:,}",
    combine=min,
)
def positions_jump(record):
    seen = record.one("new history")
    reached, first = max(message["position"] for message in seen["old"]), min(
        message["position"] for message in seen["new"]
    )
    demand(first > reached, f"it acknowledged position {first}, and the old one had reached {reached}")
    return first - reached


@rule(
    2,
    "`sub --from` a lost position exits 1 and says that it was lost",
    ACCEPTING,
    forged("read from a lost position", "status", None),
    forged("read from a lost position", "lines", DELIVERY),
    forged("read from a lost position", "text", "That position is inside a message."),
    figure="{} positions",
    combine=sum,
)
def lost_position_is_an_error(record):
    results = record.every("read from a lost position")
    demand_none(
        (
            summary(result)
            for result in results
            if result["status"] != 1 or delivered(result) or not mentions(result["text"], LOST)
        ),
        "readers were not told so",
    )
    return len(results)


@rule(
    2,
    "a live subscriber that had read lost messages exits 1 and says so",
    "stale-survivor",
    forged("subscriber that had read lost messages", "status", None),
    forged("subscriber that had read lost messages", "text", ""),
    forged("subscriber that had read lost messages", "lines", lambda lines: lines + [{**DELIVERY[0], "client": 50}]),
)
def live_subscriber_is_told(record):
    result = record.one("subscriber that had read lost messages")
    demand(all(line["client"] == 2 for line in delivered(result)), "it went on into the new history")
    demand(result["status"] == 1 and mentions(result["text"], LOST), summary(result))
    return "exit 1"


@rule(
    3,
    "`pub --seq` after acknowledged numbers that are gone is refused, and told that they were lost",
    "stale-survivor",
    forged("publish after lost numbers", "lines.0.reason", NO_ROOM),
    forged("publish after lost numbers", "lines", ACKNOWLEDGMENT),
)
def lost_numbers_are_refused(record):
    results = record.every("publish after lost numbers")
    demand_none(
        (
            result["lines"] or summary(result)
            for result in results
            if [line["outcome"] for line in result["lines"]] != ["refused"]
            or not mentions(result["lines"][0]["reason"], LOST)
        ),
        "gateways were not told so",
    )
    return f"{len(results)} gateways"


@rule(
    3,
    "a gateway that runs through the loss of its messages is told so",
    "stale-survivor",
    forged("gateway that lived through the loss", "lines.2.reason", NO_ROOM),
    forged("gateway that lived through the loss", "lines.2.outcome", "sequenced"),
)
def live_gateway_is_told(record):
    result = record.one("gateway that lived through the loss")
    last = result["lines"][2] if len(result["lines"]) == 3 else {}
    demand(
        last.get("outcome") in ("refused", "unknown") and mentions(last["reason"], LOST),
        f"its next message: {last or summary(result)}",
    )
    return last["outcome"]
