"""Rules for the scenarios at the peak. Check.java has compared their rows, and these rules judge what it found."""
from collections.abc import Callable
from typing import Any

from kit.peak.doctoring import DOCTORINGS
from kit.record import Record
from kit.rules import RULES, demand, demand_none, forged, nodes, rolling, rule, summary
from kit.rules.clients import demand_revoked_in_use

SCOPE = "peak-three-nodes peak-defaults peak-on-disk peak-five-nodes peak-outages peak-changing-keys peak-doctored"
SCOPE += " adapters"
Check = dict[str, Any]
judged_violations: set[str] = set()


def without(promise: int, text: str, violations: list[str], noun: str, count: Callable[[Check], int]) -> None:
    """Registers the rule that the rows have none of those violations. `count` says how many cases were compared."""

    def judge(record: Record) -> int:
        check = record.one("check")
        for name in violations:
            found = check["violations"][name]
            demand(found["count"] == 0, f"{name}, {found['count']:,} times; the first: {found['first']}")
        demand(count(check) > 0, f"there were no {noun}")
        return count(check)

    doctorings = (forged("check", f"violations.{name}.count", 1) for name in violations)
    rule(promise, f"at the peak, {text}", SCOPE, *doctorings, figure=f"{{:,}} {noun}", combine=sum)(judge)
    judged_violations.update(violations)


def outcomes(*kinds: str) -> Callable[[Check], int]:
    return lambda check: sum(check["outcomes"][kind] for kind in kinds)


def extend(judge: object, scope: str = SCOPE, text: str = "") -> None:
    """Applies a rule of the other scenarios to the peak too."""
    original = next(known for known in RULES if known.judge is judge)
    RULES.append(original._replace(text=f"at the peak, {text or original.text}", scope=scope))


without(
    1,
    "an acknowledged message is in the stream, at its position and with its bytes and topic",
    ["acknowledged is lost", "acknowledged is moved", "acknowledged is changed"],
    "acknowledgments",
    outcomes("SEQUENCED", "DUPLICATE"),
)
without(
    2,
    "every subscriber, and a replay from every node and the standby, gets exactly its messages and events",
    ["reader differs", "reader stops short"],
    "deliveries",
    lambda check: sum(check["deliveries"].values()),
)
without(
    2,
    "positions rise, and timestamps never go back",
    ["position goes back", "time goes back"],
    "messages and events",
    lambda check: int(check["deliveries"]["reference"]),
)
without(
    2,
    "an event precedes a gateway's first message and follows its last, and no live gateway is called silent",
    ["message of no open gateway", "no event after last message"],
    "openings",
    outcomes("OPENED"),
)
without(
    3,
    "a client's numbers are in the stream once each and in order, and after all that was acknowledged before",
    ["number out of turn", "overtakes an acknowledgment"],
    "messages",
    outcomes("SEQUENCED"),
)
without(
    3,
    "only a retry is called a duplicate, and one with other bytes or another topic is a conflict",
    ["retry is called new", "new is called duplicate", "conflict with nothing"],
    "retries",
    outcomes("DUPLICATE", "CONFLICT"),
)
without(3, "a gateway that opens learns its last number", ["wrong last number"], "openings", outcomes("OPENED"))
without(
    3,
    "a service's outputs are in the stream once each, in order and as its model has them",
    ["wrong output", "missing output"],
    "outputs",
    lambda check: int(check["outputs"]),
)
without(
    5,
    "every message gets one outcome, in its turn, within its timeout and 3 s",
    ["no outcome", "late outcome"],
    "outcomes",
    lambda check: sum(check["outcomes"].values()),
)
without(
    5,
    "a refused message is absent, and the stream has only whole messages that were sent",
    ["refused is present", "never sent"],
    "refusals",
    outcomes("REFUSED", "CONFLICT"),
)
for shared in nodes.one_leader_an_epoch, nodes.nodes_agree, nodes.nodes_catch_up, nodes.nodes_keep_running:
    extend(shared)
extend(rolling.cap_holds, "peak-changing-keys", "a key's cap holds and loses nothing")


@rule(
    0,
    "the peak's checker reports each violation on doctored rows, and a rule judges each",
    "peak-doctored",
    forged("doctored rows", "count", 0),
    forged("check", "violations", lambda known: {**known, "another": {}}),
    figure="{} doctorings",
)
def doctored_rows_are_caught(record: Record) -> int:
    trials, known = record.every("doctored rows"), set(record.one("check")["violations"])
    demand_none((trial["what"] for trial in trials if trial["count"] == 0), "doctorings went unnoticed")
    demand_none(known - judged_violations, "violations have no rule")
    demand_none(known - {doctoring.violation for doctoring in DOCTORINGS}, "violations have no doctoring")
    return len(trials)


@rule(
    2,
    "at the peak, no gateway, subscriber, relay or copy of the service ends with an error",
    SCOPE,
    forged("load", "result.status", 2),
    forged("readers", "", lambda readers: {name: {**one, "status": 2} for name, one in readers.items()}),
    forged("check", "deliveries.reference", 0),
    forged("relay", "status", 1),
    forged("copy of the service", "status", 1),
    figure="{} readers",
    combine=sum,
)
def clients_keep_running(record: Record) -> int:
    readers = record.one("readers")
    for name, result in {"the load": record.one("load")["result"], **readers}.items():
        demand(result["status"] == 0, f"{name}: exit {result['status']}, '{result['text'][:300]}'")
    demand_none((name for name, count in record.one("check")["deliveries"].items() if not count), "got nothing")
    for name in "relay", "copy of the service":
        demand_none(
            (summary(one) for one in record.every(name) if one["status"] is not None), f"times a {name} stopped"
        )
    return len(readers)


@rule(
    1,
    "at the peak, a backup verifies against its head",
    SCOPE,
    forged("verified backup", "status", 1),
    figure="{} backups",
    combine=sum,
)
def backup_is_sound(record: Record) -> int:
    demand(record.one("verified backup")["status"] == 0, summary(record.one("verified backup")))
    return 1


def with_notices(change: Callable[[list[Any]], list[Any]]) -> Any:
    return forged(
        "readers", "", lambda readers: {name: {**one, "lines": change(one["lines"])} for name, one in readers.items()}
    )


@rule(
    4,
    "at the peak, a subscriber that is stopped for 3 s is told and catches up, and those two notices alternate",
    SCOPE,
    with_notices(lambda lines: []),
    with_notices(lambda lines: [line for line in lines if line["event"] != "caught-up"]),
    with_notices(lambda lines: [line for line in lines for _ in range(2)]),
    figure="{} stalls",
    combine=sum,
)
def stalled_reader_is_told(record: Record) -> int:
    stall = record.one("stalled reader")
    for name, result in record.one("readers").items():
        notices = [line for line in result["lines"] if line["event"] != "located"]
        # A reader that is reopened is a new subscription, which has been told nothing.
        for told in " ".join(line["event"] for line in result["lines"]).split("located"):
            events = told.split()
            demand("caught-up" not in events[::2] and "fell-behind" not in events[1::2], f"{name} was told {events}")
        if name == stall["name"]:
            later = [notice["event"] for notice in notices if notice["time_ms"] / 1000 > stall["from"]]
            demand("caught-up" in later, f"after its stall, {name} was told {later}")
    return 1


@rule(
    5,
    "at the peak, exactly the gateways that name the relay publish through it, before the faults and after them",
    SCOPE,
    forged("forwarded gateways", "relayed", lambda clients: clients[1:]),
    figure="{} times",
    combine=sum,
)
def relay_is_used(record: Record) -> int:
    samples = record.every("forwarded gateways")
    for one in samples:
        demand_none(sorted(set(one["expected"]) ^ set(one["relayed"])), f"took another path after {one['after']}")
    return len(samples)


@rule(
    1,
    "at the peak, the standby gets within a second of the leader, before the faults and after them",
    SCOPE,
    forged("standby", "lags_ms", [1001, None]),
    figure="{} ms behind at most",
)
def standby_keeps_up(record: Record) -> int:
    least_lags_ms = []
    for one in record.every("standby"):
        lags_ms = [lag for lag in one["lags_ms"] if lag is not None and lag <= 1000]
        demand(lags_ms, f"after {one['after']}, its lags in ms were {one['lags_ms']}")
        least_lags_ms.append(int(min(lags_ms)))
    return max(least_lags_ms)


@rule(
    8,
    "at the peak, a key sends and gets nothing more once `key revoke` has returned",
    "peak-changing-keys",
    forged("revoked in use", "gateway.lines.1.outcome", "sequenced"),
    forged("revoked in use", "subscriber.lines", lambda lines: lines + nodes.DELIVERY),
)
def revocation_holds(record: Record) -> str:
    demand_revoked_in_use(record)
    return "2 sessions"
