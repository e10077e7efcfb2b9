"""Rules for how nodes behaved when they returned, and when an operator changed their surroundings."""
from kit.record import NoEvidence, Record
from kit.rules import (
    EVERY_SCENARIO,
    WHOLE_STREAM,
    delivered,
    demand,
    demand_none,
    forged,
    leaders,
    mentions,
    rule,
    sequenced,
    summary,
)
from kit.rules import doctoring as d

ACKNOWLEDGMENT = [{"seq": 1, "outcome": "sequenced", "position": 8, "duplicate": False}]
DELIVERY = [{"position": 8, "client": 1, "seq": 1, "digest": "0"}]


def interrupt(record):
    return Record(record.files, {**record.observations, "interrupted": ["made up"]})


def add_a_second_leader(record):
    led = next(status for status in record.every("status") if status["leader"] is not None)
    return Record(record.files, {**record.observations, "status": [led, {**led, "leader": led["leader"] + 1}]})


@rule(0, "every scenario runs to its end", EVERY_SCENARIO, interrupt, figure="{} scenarios", combine=sum)
def runs_to_its_end(record):
    demand("interrupted" not in record.observations, "; ".join(record.observations.get("interrupted", [])))
    return 1


@rule(1, "an epoch has one leader", WHOLE_STREAM, add_a_second_leader, figure="{} epochs seen", combine=sum)
def one_leader_an_epoch(record):
    by_epoch = {}
    for status in record.every("status"):
        if status["leader"] is not None:
            demand(
                by_epoch.setdefault(status["epoch"], status["leader"]) == status["leader"],
                f"epoch {status['epoch']} had two",
            )
    return len(by_epoch)


@rule(
    1,
    "nodes whose cluster file lists another number of members never lead or acknowledge",
    "more-members fewer-members",
    forged("with another member list", "statuses.0.leader", 1),
    forged("with another member list", "pub.lines", ACKNOWLEDGMENT),
    figure="{} cases",
    combine=sum,
)
def other_member_lists_do_nothing(record):
    seen = record.one("with another member list")
    led = leaders(seen["statuses"]) & set(seen["strays"])
    demand(not led, f"node {min(led, default=None)} led nodes {seen['strays']} while the true majority was frozen")
    demand(not sequenced(seen["pub"]), "they acknowledged messages")
    return 1


@rule(
    1,
    "a node with such a file says what is wrong with it",
    "more-members fewer-members",
    forged("with another member list", "logs.0", "Node 1 follows node 0"),
    figure="{} logs",
    combine=sum,
)
def other_member_lists_are_explained(record):
    logs = record.one("with another member list")["logs"]
    demand(
        all(mentions(log, r"member|cluster file|cluster\.toml|\b(\d|three|five) nodes") for log in logs),
        "a node's log does not mention the members or the cluster file",
    )
    return len(logs)


@rule(
    2,
    "`verify --cluster` finds that all nodes agree in the end",
    WHOLE_STREAM,
    forged("closing verify", "status", 1),
    figure="{} clusters",
    combine=sum,
)
def nodes_agree(record):
    demand(record.one("closing verify")["status"] == 0, summary(record.one("closing verify")))
    return 1


@rule(
    5,
    "one member's address can be changed by the runbook",
    "new-address",
    forged("publish through the moved node", "lines", []),
)
def address_can_change(record):
    result = record.one("publish through the moved node")
    demand(len(sequenced(result)) == 10, summary(result))
    return "the moved node made a majority"


@rule(
    5,
    "one host name that does not resolve stops no other node, nor `pub`, `sub` or `status`",
    "missing-name",
    forged("with a name missing", "pub.status", 1),
    forged("with a name missing", "sub.lines", []),
    forged("with a name missing", "status.lines.0.leader", None),
)
def missing_name_stops_nobody(record):
    seen = record.one("with a name missing")
    for verb, result in seen.items():
        demand(result["status"] == 0, f"`{verb}`: {summary(result)}")
    demand(len(delivered(seen["sub"])) == 200, f"`sub` printed {len(delivered(seen['sub']))} messages of 200")
    demand(seen["status"]["lines"][0]["leader"] is not None, "`status` shows no leader")
    return f"a restarted node made a majority within {seen['pub']['seconds']} s"


@rule(
    5,
    "a full archive refuses for room, and is still read",
    "full-archive",
    forged("publish to a full archive", "lines", ACKNOWLEDGMENT),
    forged("replay of a full archive", "", 1),
)
def full_archive_refuses(record):
    result = record.one("publish to a full archive")
    demand(
        result["lines"] and not sequenced(result) and mentions(result["lines"][0]["reason"], "room"), summary(result)
    )
    demand(record.one("replay of a full archive") == 0, "a replay failed")
    return f"{result['lines'][0]['outcome']} after {result['seconds']} s"


@rule(
    6,
    "a node that returns, with any disk, catches up within 30 s",
    WHOLE_STREAM,
    forged("caught up", "seconds", None),
    figure="the slowest took {:.1f} s",
)
def nodes_catch_up(record):
    demand_none((seen["nodes"] for seen in record.every("caught up") if seen["seconds"] is None), "times nodes did not")
    return max(seen["seconds"] for seen in record.every("caught up"))


@rule(
    6,
    "no node stops by itself",
    "crashes five-nodes partitions wrong-clock bad-disks forgetful-node returning-host "
    "full-archive unlinked-witness new-address runaway uneven-turns crowded-links crowded-links-at-peak "
    "restored-backup restored-cold-tier changing-keys forwarding removed-and-gone "
    "two-cold-stores unsealed-cold-tier expired-and-refounded departures filtered-readers service-copies "
    "old-numbers expiry-stays rolled-back",
    d.crash_a_node,
    figure="{} nodes",
    combine=sum,
)
def nodes_keep_running(record):
    logs = record.named("node-")
    if not logs:
        raise NoEvidence("the record has no node's log")
    demand_none(
        (
            f"{name}: {record.files[name][max(0, i - 1)]}"
            for name in logs
            for i, line in enumerate(record.files[name])
            if "stopped by itself" in line
        ),
        "stopped",
    )
    return len(logs)


@rule(
    6,
    "a wiped, old or damaged node elects no stale peer, and serves no reader, before it has caught up",
    "forgetful-node",
    forged("with a forgetful node", "statuses.0.leader", 1),
    forged("read from a forgetful node", "lines", DELIVERY),
)
def forgetful_node_waits(record):
    cases = record.every("with a forgetful node")
    for case, read in zip(cases, record.every("read from a forgetful node")):
        demand(not leaders(case["statuses"]), f"there was a leader after the fault '{case['fault']}'")
        demand(not delivered(read), f"it served {len(delivered(read))} messages after the fault '{case['fault']}'")
    return f"{len(cases)} cases"


@rule(
    6,
    "a replaced host that returns with its old disk and witness makes no majority",
    "returning-host",
    forged("with the old host", "statuses.0.leader", 1),
)
def old_host_does_not_count(record):
    statuses = record.one("with the old host")["statuses"]
    demand(not leaders(statuses), "it and a stale node elected a leader")
    return f"no leader in {len(statuses)} looks"


@rule(
    6,
    "a witness that was unlinked is made again, so that a restarted node counts at once",
    "unlinked-witness",
    forged("publish after a restart without the first witness", "lines", []),
)
def witness_is_made_again(record):
    result = record.one("publish after a restart without the first witness")
    demand(sequenced(result), f"it made no majority within 10 s: {summary(result)}")
    return f"served after {result['seconds']} s"


@rule(
    6,
    "`verify --data` fails on a damaged folder, and names a position",
    "bad-disks",
    forged("verify of a damaged folder", "status", 0),
)
def damage_is_named(record):
    result = record.one("verify of a damaged folder")
    demand(result["status"] == 1 and mentions(result["text"], r"position.*\d"), summary(result))
    return "exit 1"
