"""Rules for caps, a change of the nodes' key, upgrades and encryption. The general rules judge the load meanwhile."""
from typing import Any

from kit.record import Record
from kit.rules import demand, forged, mentions, rule, summary
from kit.rules.clients import all_turned_away
from kit.rules.nodes import ACKNOWLEDGMENT, DELIVERY

# A cap is a number of bytes in a second, so one second's worth may come at once.
BURST_S = 1


def share_of_cap(burst: dict[str, Any]) -> float:
    """How much of what the cap allows the burst took, by the leader's timestamps. The whole burst must be there."""
    stamps_ns = burst["stamps_ns"]
    demand(
        burst["status"] == 0 and len(stamps_ns) == burst["messages"],
        f"`pub` exited with {burst['status']}, and the stream has {len(stamps_ns)} of its {burst['messages']} messages",
    )
    return float(burst["bytes"] / (burst["cap"] * ((stamps_ns[-1] - stamps_ns[0]) / 1e9 + BURST_S)))


@rule(
    7,
    "a key's cap holds and loses nothing, under a leader that was down when it was set, and after a renewal",
    "changing-keys",
    forged("capped burst", "stamps_ns", lambda stamps: stamps[:1] * len(stamps)),
    forged("capped burst", "stamps_ns", lambda stamps: stamps[1:]),
    figure="at most {:.0%} of what it allows",
)
def cap_holds(record: Record) -> float:
    share = max(map(share_of_cap, record.every("capped burst")))
    demand(share <= 1, f"a burst took {share:.0%} of what the cap allows")
    return share


@rule(
    7,
    "a cap that was removed holds nobody back",
    "changing-keys",
    forged("uncapped burst", "stamps_ns.-1", lambda stamp: stamp + 5 * 10**9),
    figure="{:.0%} of what it allowed",
)
def removed_cap_is_gone(record: Record) -> float:
    share = share_of_cap(record.one("uncapped burst"))
    demand(share > 1, f"a burst took only {share:.0%} of what the cap allowed")
    return share


@rule(
    8,
    "after `key rotate finish` has reached every node, a key of the old secret opens nothing",
    "changing-keys",
    forged("retired key", "lines", ACKNOWLEDGMENT),
    forged("retired key", "lines", DELIVERY),
)
def retired_key_is_out(record: Record) -> Any:
    return all_turned_away(record, "retired key")


@rule(
    5,
    "`key rotate` and `raise-version` refuse a step that would shut out a node, or a client without `--shut-out`",
    "changing-keys rolling-upgrade previous-release",
    forged("premature step", "status", 0),
    figure="{} steps",
    combine=sum,
)
def premature_steps_are_refused(record: Record) -> int:
    steps = record.every("premature step")
    for step in steps:
        demand(step["status"] == 1, f"`{step['what']}`: {summary(step)}")
    return len(steps)


@rule(
    6,
    "after `raise-version`, a node of the earlier release stops with exit code 1 and says why",
    "rolling-upgrade previous-release",
    forged("older node", "", lambda lines: lines[:-1]),
    forged("older node", "", lambda lines: lines[-1:]),
)
def older_node_stops(record: Record) -> str:
    *earlier, last = record.one("older node")
    demand(last.endswith("stopped by itself with status 1"), f"its log ends: {last}")
    demand(mentions("\n".join(earlier), "version has been raised"), "it did not say that the version was raised")
    return "exit 1"


@rule(
    8,
    "once the version is raised, a capture of all traffic has no message's bytes, although a plain copy has",
    "previous-release",
    forged("capture after the raise", "payloads", 1),
    forged("capture after the raise", "captured", 0),
    forged("plain copy", "payloads", 0),
)
def eavesdropper_reads_nothing(record: Record) -> str:
    plain, after = record.one("plain copy"), record.one("capture after the raise")
    demand(plain["payloads"] > 0, "the search found no message even in a plain copy of the stream")
    demand(
        after["captured"] > 3 * after["stream"] > 0, f"the capture is too small to hold the stream's copies: {after}"
    )
    demand(after["payloads"] == 0, f"{after['payloads']:,} messages were in the clear")
    return f"none in {after['captured']:,} bytes; {plain['payloads']:,} in a plain copy"
