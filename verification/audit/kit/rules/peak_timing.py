"""Rules that hold the peak's timeline against the times of the faults. Timeline.java describes an interval."""
from collections.abc import Callable
from typing import Any

from kit.record import Record
from kit.recorder import DEFAULT_TIMEOUT_S
from kit.rules import demand, demand_none, forged, rule
from kit.rules.backups import position_of
from kit.rules.peak import SCOPE
from kit.rules.stream import RESUME_S

# Load.java reaches its rate after this long.
RAMP_S = 5
LEAST_SHARE_OF_RATE = 0.98
Interval = dict[str, Any]


def intervals(record: Record) -> list[Interval]:
    """Adds each point in time in seconds since 1970, as the marks have them."""
    began = record.one("load")["began"]
    return [
        {**one, **{name: began + one[f"{name}_ms"] / 1000 for name in ("from", "to", "first_sequenced", "all_served")}}
        for one in record.one("check")["intervals"]
    ]


def with_a_majority(record: Record) -> list[Interval]:
    """Leaves out the intervals whose messages met an outage, or were due while service might still be resuming."""
    return [
        one
        for one in intervals(record)
        if not any(
            one["to"] + one["longest_wait_ms"] / 1000 > outage.began and one["from"] < outage.ended + RESUME_S
            for outage in record.outages
        )
    ]


def in_every_interval(name: str, change: Callable[[int], int]) -> Any:
    return forged("check", "intervals", lambda known: [{**one, name: change(one[name])} for one in known])


def mark_an_outage_early(record: Record) -> Record:
    began = record.one("load")["began"]
    return Record({**record.files, "marks": [f"{began + 1} down", f"{began + 4} up"]}, record.observations)


@rule(
    0,
    "at the peak, the cluster takes the rate that the scenario names, for as long as it has a majority",
    SCOPE,
    in_every_interval("sequenced", lambda count: count * 9 // 10),
    figure="up to {:,.0f} messages a second",
)
def rate_is_reached(record: Record) -> float:
    load = record.one("load")
    steady = [one for one in with_a_majority(record) if one["from_ms"] >= 1000 * RAMP_S and one["to"] < load["stopped"]]
    demand(steady, "the load never reached its rate")
    rate = 1000 * sum(one["sequenced"] for one in steady) / sum(one["to_ms"] - one["from_ms"] for one in steady)
    demand(rate >= LEAST_SHARE_OF_RATE * load["rate"], f"it took {rate:,.0f} messages a second of {load['rate']:,}")
    return float(rate)


@rule(
    1,
    "at the peak, `seal` and `backup` print a head that covers all that was acknowledged before they began",
    SCOPE,
    forged("head", "result.status", 1),
    forged("head", "result.lines.-1.position", lambda position: position // 2),
    figure="{} heads",
    combine=sum,
)
def heads_cover_the_peak(record: Record) -> int:
    heads = record.every("head")
    for head in heads:
        highest = max(one["highest_position"] for one in intervals(record) if one["to"] < head["began"])
        demand(position_of(head) > highest, f"the head of `{head['verb']}` does not cover the message at {highest}")
    return len(heads)


@rule(
    5,
    "at the peak, nothing is sequenced without a majority",
    "peak-outages",
    mark_an_outage_early,
    figure="{} spells with none",
)
def peak_needs_a_majority(record: Record) -> int:
    spells = [outage for outage in record.outages if outage.kind == "down"]
    demand(spells, "there was no outage")
    demand_none(
        (
            one
            for one in intervals(record)
            for spell in spells
            if spell.began < one["from"] and one["first_sequenced"] < spell.ended
        ),
        "intervals have messages that were sent and acknowledged while there was no majority",
    )
    return len(spells)


@rule(
    5,
    "at the peak, while a minority fails, every message is sequenced within 5 s of its due time",
    SCOPE,
    in_every_interval("failed", lambda _: 1),
    in_every_interval("longest_wait_ms", lambda _: 5001),
    figure="the longest wait was {:.2f} s",
)
def majority_serves_the_peak(record: Record) -> float:
    served = with_a_majority(record)
    demand_none(
        (
            f"at {one['from_ms'] / 1000} s, {one['failed']:,} failed, and one waited {one['longest_wait_ms']} ms"
            for one in served
            if one["failed"] or one["longest_wait_ms"] > 1000 * DEFAULT_TIMEOUT_S
        ),
        "tenths of a second have messages that failed or waited longer",
    )
    return float(max(one["longest_wait_ms"] for one in served) / 1000)


@rule(
    5,
    "at the peak, when a majority is back, every gateway is served within 10 s",
    "peak-outages",
    in_every_interval("all_served_ms", lambda when: when + 10_000),
    figure="the slowest after {:.1f} s",
)
def peak_resumes(record: Record) -> float:
    delay_s = max(
        next(one["all_served"] for one in intervals(record) if one["from"] > outage.ended) - outage.ended
        for outage in record.outages
    )
    demand(0 < delay_s <= RESUME_S, f"one waited {delay_s:.1f} s")
    return float(delay_s)
