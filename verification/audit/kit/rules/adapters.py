"""Rules for groups, sweeps, early outputs, feeds and C programs. Check.java has compared their messages."""
from collections.abc import Callable
from typing import Any

from kit.peak.adapters import LIMITED_MEMBERS, NEIGHBOURS, RELAY_MEMBERS
from kit.record import Record
from kit.rules import demand, demand_none, forged, rule
from kit.rules.peak import SCOPE

BEHIND_AFTER_MS = 1000
TROUBLE_MS = 3000
Line = dict[str, Any]


def printed(record: Record, program: str, *events: str) -> list[Line]:
    return [line for line in record.one("adapters")[program]["lines"] if not events or line["event"] in events]


def story(record: Record, member: str) -> list[Line]:
    lines = printed(record, "group") + printed(record, "limited-group")
    return [line for line in lines if line.get("member") == member and line["event"] != "gap"]


def edited(program: str, change: Callable[[Line], list[Line]]) -> Any:
    return forged("adapters", f"{program}.lines", lambda lines: [new for line in lines for new in change(line)])


def without(program: str, event: str) -> Any:
    return edited(program, lambda line: [] if line["event"] == event else [line])


def with_zero(program: str, field: str) -> Any:
    return edited(program, lambda line: [{**line, field: 0}])


def exact_deliveries(record: Record, *readers: str) -> int:
    """The checker counts a reader's deliveries up to the first that differs, and reports that one as a violation."""
    check = record.one("check")
    for violation in "reader differs", "reader stops short":
        found = check["violations"][violation]
        demand(found["first"].partition(" ")[0] not in readers, f"{violation}: {found['first']}")
    demand_none((name for name in readers if not check["deliveries"][name]), "got nothing")
    return sum(check["deliveries"][name] for name in readers)


def differing(reader: str) -> Any:
    return forged("check", "violations.reader differs.first", f"{reader} in the run from 8")


def demand_success(record: Record, *programs: str) -> None:
    for name in programs:
        result = record.one("adapters")[name]
        demand(result["status"] == 0, f"{name}: exit {result['status']}, '{result['text'][:300]}'")


@rule(
    2,
    "each member of a group gets exactly its topics and clients, with a limited key too, and its notices alternate",
    SCOPE,
    differing("key-set"),
    forged("check", "deliveries.leave", 0),
    forged("adapters", "limited-group.status", 2),
    edited("group", lambda line: [line, {**line, "event": "caught-up"}]),
    figure="{:,} deliveries",
    combine=sum,
)
def members_are_exact(record: Record) -> int:
    demand_success(record, "group", "limited-group")
    for member in *RELAY_MEMBERS, *LIMITED_MEMBERS:
        is_behind, events = False, [line["event"] for line in story(record, member)]
        for event in events:
            demand(event != ("fell-behind" if is_behind else "caught-up"), f"{member} had {events}")
            is_behind = event == "fell-behind" or (is_behind and event not in ("caught-up", "joined"))
    return exact_deliveries(record, *RELAY_MEMBERS, *LIMITED_MEMBERS)


def in_calm(record: Record, member: str) -> list[str]:
    """What a member did and was told, from its trouble until the first fault."""
    calm_ends = next(when for when, text in record.marks if text == "calm ends")
    events = [line["event"] for line in story(record, member) if line["time_ms"] / 1000 < calm_ends]
    demand(member in events, f"the member that was to {member} did not")
    return events[events.index(member) + 1 :]


@rule(
    4,
    "a member that blocks or is slow is told in time, and catches up; one that throws ends alone",
    "adapters",
    without("group", "fell-behind"),
    without("group", "caught-up"),
    without("group", "failed"),
    edited("group", lambda line: [line, {**line, "event": "message"}] if line["event"] == "block" else [line]),
)
def troubled_members_are_told(record: Record) -> str:
    for member, wanted in (
        ("block", ["fell-behind", "message", "caught-up"]),
        ("crawl", ["fell-behind", "caught-up"]),
        ("throw", ["failed"]),
    ):
        events = in_calm(record, member)
        demand(events[: len(wanted)] == wanted, f"after its trouble, {member} had {events}")
    return "3 members"


def hold_a_neighbour_up(line: Line) -> list[Line]:
    gap = {"member": NEIGHBOURS[0], "event": "gap", "from_ms": line.get("time_ms", 0) + 1}
    return [line, {**gap, "time_ms": gap["from_ms"] + TROUBLE_MS}] if line["event"] == "block" else [line]


@rule(
    4,
    "while a member blocks or is slow, its neighbours neither fall behind nor wait for a second",
    "adapters",
    edited("group", hold_a_neighbour_up),
    edited("group", lambda line: [line, {**line, "member": NEIGHBOURS[0]}] if "member" in line else [line]),
    figure="{} troubles",
)
def neighbours_go_on(record: Record) -> int:
    troubles = printed(record, "group", "block", "crawl")
    demand(troubles, "no member blocked or was slow")
    demand_none(
        (
            line
            for line in printed(record, "group", "gap", "fell-behind")
            for trouble in troubles
            if line["member"] in NEIGHBOURS
            and 0 <= line["time_ms"] - trouble["time_ms"] <= TROUBLE_MS + BEHIND_AFTER_MS
            and (line["event"] == "fell-behind" or line["time_ms"] - line["from_ms"] > BEHIND_AFTER_MS)
        ),
        "times a neighbour was held up",
    )
    return len(troubles)


@rule(
    2,
    "late subscribers on a relay's host share a sweep, and get exactly their messages",
    "adapters",
    forged("swept bytes", "", 0),
    differing("late-1"),
)
def late_readers_share_a_sweep(record: Record) -> str:
    demand(record.one("swept bytes") > 0, "the restarted relay swept nothing")
    deliveries = exact_deliveries(record, "late-0", "late-1", "late-2")
    return f"{deliveries:,} deliveries, {record.one('swept bytes'):,.0f} bytes swept"


@rule(
    3,
    "a gateway beside a copy of a service gets each output once, in order and as the log has it, some early",
    SCOPE,
    differing("outputs"),
    with_zero("outputs", "early"),
    forged("adapters", "outputs.status", 2),
    figure="{:,} were early",
    combine=sum,
)
def early_outputs_are_the_logs(record: Record) -> int:
    demand_success(record, "outputs")
    exact_deliveries(record, "outputs")
    early: int = sum(line["early"] for line in printed(record, "outputs", "closed"))
    demand(early > 0, "no output came early")
    return early


@rule(
    2,
    "a feed has one client's messages by their own numbers, in one session, over SoupBinTCP and a lossy MoldUDP64 line",
    SCOPE,
    differing("soup"),
    differing("mold"),
    with_zero("mold", "recoveries"),
    with_zero("soup", "name"),
    forged("adapters", "mold.status", None),
    figure="{:,} deliveries",
    combine=sum,
)
def feeds_are_exact(record: Record) -> int:
    demand_success(record, "soup", "mold")
    names = [line["name"] for feed in ("soup", "mold") for line in printed(record, feed, "session")]
    demand(len(names) == 2 and names[0] == names[1], f"the sessions were called {names}")
    demand(printed(record, "mold", "closed")[0]["recoveries"] > 0, "no packet was lost")
    return exact_deliveries(record, "soup", "mold")


@rule(
    2,
    "a subscriber in C gets exactly its messages and events, and neither it nor a gateway in C ends",
    SCOPE,
    differing("c-reader"),
    forged("adapters", "c-gateway.status", 2),
    with_zero("c-gateway", "count"),
)
def c_programs_keep_running(record: Record) -> str:
    demand_success(record, "c-reader", "c-gateway")
    sequenced = printed(record, "c-gateway", "closed")[-1]["count"]
    demand(sequenced > 0, "the gateway got nothing in")
    return f"{exact_deliveries(record, 'c-reader'):,} deliveries, {sequenced:,} acknowledgments"


@rule(
    5,
    "when their relay is restarted, C programs are told and resume by themselves, and a feed's reader logs in again",
    "peak-three-nodes peak-defaults peak-on-disk peak-five-nodes peak-changing-keys adapters",
    without("c-gateway", "resumed"),
    without("c-reader", "interrupted"),
    edited("c-gateway", lambda line: [{**line, "count": 1}]),
    with_zero("soup", "recoveries"),
    figure="{} resumes",
    combine=sum,
)
def adapters_resume(record: Record) -> int:
    demand(printed(record, "soup", "closed")[0]["recoveries"] > 0, "the SoupBinTCP reader logged in only once")
    for name in "c-gateway", "c-reader":
        *_, last_opening, closing = lines = printed(record, name)
        events = [line["event"] for line in lines]
        demand({"interrupted", "resumed"} <= set(events), f"{name} was told {events}")
        demand(
            last_opening["event"] in ("located", "resumed") and closing["count"] > last_opening["count"],
            f"{name} was not served in the end: {lines[-2:]}",
        )
    return len(printed(record, "c-gateway", "resumed"))
