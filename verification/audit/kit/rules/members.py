"""Rules for changes of members. The rules for the whole stream judge what gateways and subscribers saw meanwhile."""
from kit.record import Record
from kit.rules import delivered, demand, demand_none, forged, identity, mentions, rule, sequenced, summary
from kit.rules.stream import acknowledged

SCOPE = "grow-and-shrink replace-dead-host"


@rule(
    1,
    "a change of members is made once, as asked, even if the leader dies in the middle of it",
    f"{SCOPE} removed-and-gone",
    forged("change of members", "result.status", 1),
    forged("change of members", "result.lines.0.id", 7),
    forged("change of members", "listed.lines.0.members.0.role", "standby"),
    forged("change of members", "listed.lines.0.members", lambda members: members + [{"id": 7, "role": "standby"}]),
    figure="{} changes",
    combine=sum,
)
def changes_are_made_once(record: Record) -> int:
    changes = record.every("change of members")
    for change in changes:
        what, result = f"`member {change['verb']}` of node {change['id']}", change["result"]
        demand(result["status"] == 0 and result["lines"][0]["id"] == change["id"], f"{what}: {summary(result)}")
        listed = sorted([member["id"], member["role"]] for member in change["listed"]["lines"][0]["members"])
        demand(listed == change["expected"], f"after {what} the members were {listed}")
    return len(changes)


@rule(
    1,
    "a change of members is not reported as made while no majority can have it",
    "grow-and-shrink",
    forged("uncommitted change", "status", 0),
    figure="{} changes",
)
def uncommitted_change_is_not_reported(record: Record) -> int:
    changes = record.every("uncommitted change")
    for change in changes:
        demand(change["status"] != 0, f"node {change['id']} was called a voter while the followers were stopped")
    return len(changes)


@rule(
    6,
    "a removed node stops with exit code 1 and says why, even one that was down when it was removed",
    SCOPE,
    forged("removed node", "log", lambda lines: lines[:-1]),
    forged("removed node", "log", lambda lines: lines[-1:]),
    figure="{} nodes",
    combine=sum,
)
def removed_nodes_stop(record: Record) -> int:
    nodes = record.every("removed node")
    for node in nodes:
        *earlier, last = node["log"]
        demand(last.endswith("stopped after its removal with status 1"), f"node {node['id']}'s log ends: {last}")
        demand(mentions("\n".join(earlier), "removed"), f"node {node['id']} did not say that it was removed")
    return len(nodes)


@rule(
    5,
    "a removed node is not needed once `member remove` has returned, even if every host reboots at that moment",
    "removed-and-gone",
    forged("without the removed node", "lines.0.outcome", "unknown"),
    figure="{} removals",
)
def removed_node_is_not_needed(record: Record) -> int:
    results = record.every("without the removed node")
    for result in results:
        demand(sequenced(result), f"the remaining nodes did not serve: {summary(result)}")
    return len(results)


@rule(
    1,
    "standbys that take over keep all that one of them had, and all but the last second; an old voter then stops",
    "lost-site",
    forged("second site", "replays.0.lines", lambda lines: lines[1:]),
    forged("second site", "replays", lambda replays: [{**one, "lines": one["lines"][1:]} for one in replays]),
    forged("second site", "new.lines.0.position", 64),
    forged("second site", "old voter", "Node 0 leads"),
    figure="{:,} messages",
)
def second_site_takes_over(record: Record) -> int:
    seen, old = record.one("second site"), acknowledged(record)
    stream = list(map(identity, delivered(seen["replays"][0])))
    for replay in seen["replays"]:
        demand(replay["status"] == 0 and list(map(identity, delivered(replay))) == stream, summary(replay))
    owed = [one._asdict() for one in old if one.position < seen["copied"] or one.answered < seen["lost at"] - 1]
    new, last = sequenced(seen["new"]), max(offer.position for offer in old)
    demand(new and all(line["position"] > last for line in new), f"publishing beyond {last}: {summary(seen['new'])}")
    demand_none(sorted(set(map(identity, owed + new)) - set(stream)), "acknowledged messages are lost or moved")
    demand(seen["old voter"].endswith("stopped by itself with status 1"), f"its log ends: {seen['old voter']}")
    return len(stream)
