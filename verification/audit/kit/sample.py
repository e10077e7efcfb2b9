"""A small made-up record that keeps every rule. The self-test doctors it."""
from typing import Any

from kit import recorder
from kit.peak.adapters import LIMITED_MEMBERS, RELAY_MEMBERS
from kit.peak.doctoring import DOCTORINGS
from kit.record import Record

START = 1_800_000_000
SECONDS = 60
DOWN, UP = 50.2, 50.8
ADAPTED_READERS = [*RELAY_MEMBERS, *LIMITED_MEMBERS, *"late-0 late-1 late-2 outputs soup mold c-reader".split()]


def sample():
    observations = {**of_nodes(), **of_clients(), **of_losses(), **of_endings(), **of_overload()}
    observations.update(of_members_filters_and_services())
    observations.update(of_backups(), **of_rolling_changes_and_forwarding(), **of_the_peak())
    observations.update(of_stores_sites_and_departures(), **of_adapters(), **of_old_numbers(), **of_groups())
    return Record(files(), {**{name: [value] for name, value in observations.items()}, **of_holders()})


def files():
    """One gateway publishes a message a second, and a service answers each. Two subscribers stall from 20 to 30 s."""
    published, stream = [f"B {START - 5} 300"], []
    for seq in range(1, SECONDS + 1):
        sent, position, digest = START + seq, 64 * seq, f"{seq:016x}@{seq % 2}"
        published += [f"S {sent} {seq} {digest}", f"O {sent + 0.001} {seq} sequenced {position} False "]
        stream.append(f"M {position} 100 {seq} {sent * 10**9} {digest}")
        output = recorder.digest(b"%d %d" % (seq, seq - 1) + position.to_bytes(8, "little"), 100)
        stream.append(f"M {position + 32} 900 {seq} {sent * 10**9} {output}")
    events, end = [f"V {START + 30.1} fell-behind 0", f"V {START + 30.2} caught-up 0"], START + SECONDS + 1
    opened, closed = f"N 8 100 opened {START * 10**9}", f"N 9000 100 closed {end * 10**9}"
    time = f"N 16 None time {START * 10**9}"
    return {
        "part-everything": [f"B {end} start", opened, time, *stream, closed, f"E {end} 0"],
        "part-key": [f"B {START} start", time, *stream[2::4], f"E {end + 2} 143"],
        "pub-100": published + [f"E {end} 0"],
        "sub-start": [f"B {START} start", *stream, *events, f"E {end + 2} 143"],
        "sub-live": [f"B {START} live", *stream[3:], *events, f"E {end + 2} 143"],
        **{f"replay-{n}": [f"B {end} start", *stream, f"E {end} 0"] for n in range(3)},
        "marks": [f"{START + DOWN} down", f"{START + UP} up", f"{START + DOWN} calm ends", f"{end + 1} finished"],
        "node-0.log": ["2027-01-15 Node 0 follows node 1", "2027-02-24 Node 0 leads"],
        "node-1.log": ["2027-01-15 Twin 2 of client 3 is shut out"],
    }


def span(began, ended):
    return {"from": START + began, "to": START + ended}


def result(status, lines=(), text=""):
    return {"what": "an attempt", "status": status, "seconds": 1, "text": text, "lines": list(lines)}


def messages(client, first, count, position=64):
    """Serves both as the outcomes of `pub` and as the lines of `sub`."""
    return [
        {
            "client": client,
            "seq": first + i,
            "position": position + 64 * i,
            "digest": f"{client}-{first + i}",
            "outcome": "sequenced",
            "duplicate": False,
        }
        for i in range(count)
    ]


def failure(outcome, reason, earlier=()):
    return result(1, [*earlier, {"seq": len(earlier) + 1, "outcome": outcome, "reason": reason}])


def status(*roles):
    return {
        "leader": roles.index("leader") if "leader" in roles else None,
        "epoch": 1,
        "nodes": [{"id": n, "role": role} for n, role in enumerate(roles)],
    }


LED, WAITING = status("unreachable", "leader", "follower"), status("unreachable", "recovering", "candidate")
NO_MAJORITY = failure("unknown", "no majority")


def of_nodes():
    return {
        "status": LED,
        "caught up": {"nodes": [0], "seconds": 1},
        "closing verify": result(0),
        "stall": {"readers": ["sub-start", "sub-live"], **span(20, 30)},
        "clocks right again": span(40, 45),
        "with another member list": {
            "strays": [1, 3, 4],
            "statuses": [WAITING],
            "pub": NO_MAJORITY,
            "logs": ["3 members, not 5"],
        },
        "publish through the moved node": result(0, messages(1, 1, 10)),
        "with a name missing": {"pub": result(0), "sub": result(0, messages(1, 1, 200)), "status": result(0, [LED])},
        "publish to a full archive": failure("refused", "no room"),
        "replay of a full archive": 0,
        "with a forgetful node": {"fault": "wipe", "statuses": [WAITING]},
        "read from a forgetful node": result(None),
        "with the old host": {"statuses": [WAITING]},
        "publish after a restart without the first witness": result(0, messages(1, 1, 1)),
        "verify of a damaged folder": result(1, text="The first bad position is 64."),
    }


def of_clients():
    return {
        "read an expired position": result(1, text="expired"),
        "conflict": failure("refused", "other bytes"),
        "fence": {"newer": result(0, messages(2, 2, 1)), "older": failure("unknown", "fenced", messages(2, 1, 1))},
        "twins": {
            "sent": 3,
            "results": [result(0, messages(3, 1, 3)) for _ in range(2)],
            "replay": result(0, messages(3, 1, 3)),
        },
        "retry after expiry": {
            "retry": result(1, [{"seq": seq, "outcome": "unknown", "reason": "expired"} for seq in range(1, 101)]),
            "replay": result(0),
        },
        "rightful key": result(0, messages(1, 1, 1)),
        "false key": result(1),
        "lesser key": result(1),
        "revoked key": result(1),
        "revoked in use": {
            "gateway": failure("unknown", "revoked", messages(2, 1, 1)),
            "subscriber": result(1, messages(2, 1, 1)),
        },
        "messages of intruders": result(0, messages(2, 1, 1)),
    }


def of_losses():
    def history():
        return result(0, messages(1, 1, 2) + messages(50, 1, 2, 10**6))

    later = messages(51, 1, 1, 2 * 10**6)
    return {
        "with a majority of disks empty": {
            "case": "a copy",
            "statuses": [WAITING],
            "advice": "--accept-loss",
            "pub": NO_MAJORITY,
        },
        "advice with one disk empty and one node down": "Another empty folder would lose messages.",
        "format behind the cold tier": result(1, text="The cold tier has this cluster's stream."),
        "verify behind the cold tier": result(1),
        "behind the cold tier": {"statuses": [WAITING], "pub": NO_MAJORITY, "logs": ["The cold tier is ahead."]},
        "log of the node that accepted the loss": "All after position 123456 is lost.",
        "new history": {
            "kept": messages(1, 1, 2),
            "old": messages(1, 1, 4),
            "new": messages(50, 1, 2, 10**6),
            "replays": [history() for _ in range(3)],
        },
        "after a needless --accept-loss": {"acknowledged": messages(1, 1, 2), "replays": [history()]},
        "read from a lost position": result(1, text="That position was lost."),
        "subscriber that had read lost messages": result(1, messages(2, 1, 2), "That position was lost."),
        "gateway that lived through the loss": failure("refused", "messages were lost", messages(3, 1, 2)),
        "publish after lost numbers": failure("refused", "messages were lost"),
        "with a disk of the old history": {
            "node": 0,
            "statuses": [LED],
            "pub beside it": result(0, later),
            "pub that needs it": NO_MAJORITY,
            "before": history(),
            "after": result(0, history()["lines"] + later),
        },
    }


def of_endings() -> dict[str, Any]:
    stream = result(0, messages(3, 1, 2))
    served = {"client": 3, "sent": ["3-1", "3-2"], **result(0, messages(3, 1, 2))}
    shut_out = {"client": 3, "sent": ["3-1", "other"], **failure("unknown", "shut out", messages(3, 1, 1))}
    reopened = {"client": 3, "sent": ["3-2"], **result(0, messages(3, 2, 1))}
    return {
        "differing twins": {"twins": [served, shut_out], "replay": stream},
        "twin that rejoins": served,
        "publisher from before the loss": {**served, "sent since": 1, **failure("refused", "lost", messages(3, 1, 1))},
        "publisher opened after the loss": {**reopened, "survived": ["3-1"], "replay": stream},
    }


def of_members_filters_and_services() -> dict[str, Any]:
    return {
        "change of members": {
            "verb": "promote",
            "id": 3,
            "result": result(0, [{"id": 3}]),
            "expected": [[n, "voter"] for n in range(4)],
            "listed": result(0, [{"members": [{"id": n, "role": "voter"} for n in range(4)]}]),
        },
        "uncommitted change": {"id": 3, "status": None},
        "removed node": {"id": 2, "log": ["Node 2 was removed.", "AUDIT 0 stopped after its removal with status 1"]},
        "without the removed node": result(0, messages(1, 1, 1)),
        "part": {"name": "part-key", "part": {"topics": [0], "events": True, "limited": True}},
        "paths": {"after": "the start", "expected": "relay", "paths": ["relay"]},
        "multicast": {"after": "the start", "stream": 1000, "sent": 1200},
        "copy of the service": result(None, [{"start": 0}, {"start": 640}]),
        "read beyond a key's limit": result(1),
    }


def of_backups() -> dict[str, Any]:
    """The head covers the first half of the stream."""
    head = 64 * (SECONDS // 2 + 1)
    kept = [message._asdict() for message in Record(files(), {}).stream if message.position < head]
    return {
        "head": {"verb": "seal", "began": START + SECONDS // 2 + 0.5, "result": result(0, [{"position": head}])},
        "interrupted backup": result(0),
        "restored": {
            "replays": [result(0, map(dict, kept)) for _ in range(3)],
            "first copies": result(0, messages(1, 1, 2)),
            "retries": result(0, [{**message, "duplicate": True} for message in messages(1, 1, 2)]),
            "new": result(0, messages(50, 1, 2, 10**6)),
            "revoked key": result(1, text="The key is revoked."),
            "revoked key's replay": result(1, text="The key is revoked."),
            "true heads": [result(0)],
            "false head": result(1),
        },
    }


def of_rolling_changes_and_forwarding() -> dict[str, Any]:
    burst = {"messages": 2, "bytes": 500, "cap": 100, "status": 0}
    return {
        "capped burst": {**burst, "stamps_ns": [0, 5 * 10**9]},
        "uncapped burst": {**burst, "stamps_ns": [0, 1]},
        "premature step": result(1),
        "retired key": result(1),
        "older node": ["The cluster's version has been raised to 8.", "AUDIT 0 stopped by itself with status 1"],
        "events of steady gateways": result(0, [{"event": "opened", "client": 100}]),
    }


def of_stores_sites_and_departures() -> dict[str, Any]:
    def replay(*further: dict[str, Any]) -> dict[str, Any]:
        return result(0, [*(message._asdict() for message in Record(files(), {}).stream), *further])

    def event(name: str, client: int) -> dict[str, Any]:
        return {"event": name, "client": client, "time": (START + 3) * 10**9}

    firsts = [{"client": client} for client in (1, 2, 3, 4)]
    departures = [event("closed", 1), event("silent", 2), event("silent", 3), {"client": 3}, event("silent", 3)]
    return {
        "faulty store": {"was cold": True, "replay": replay(), "mended after": 12},
        "from the store alone": {"owed before": START + 10, "replay": replay()},
        "expired by hand": {
            "acknowledged": messages(1, 1, 6),
            "border": 64 * 4,
            "after the preview": result(0, messages(1, 1, 6)),
            "replays": [result(0, messages(1, 1, 6)[2:]) for _ in range(3)],
            "from the first position": result(1, text="expired"),
        },
        "another stream": {"before": replay(), "after": result(1), "running": result(1, messages(1, 1, 1))},
        "second site": {
            "copied": 640,
            "lost at": START + SECONDS,
            "new": result(0, messages(50, 1, 2, 10**6)),
            "replays": [replay(*messages(50, 1, 2, 10**6)) for _ in range(3)],
            "old voter": "AUDIT 0 stopped by itself with status 1",
        },
        "departures": {**span(0, 0), "replay": result(0, firsts + departures)},
        "differing copy": result(1, text="DivergenceException"),
    }


def of_the_peak() -> dict[str, Any]:
    intervals = [
        {
            "from_ms": 1000 * second,
            "to_ms": 1000 * (second + 1),
            "sequenced": 100,
            "failed": 0,
            "longest_wait_ms": 2,
            "slowest_outcome_ms": 1,
            "first_sequenced_ms": 1000 * second + 1,
            "all_served_ms": 1000 * second + 2,
            "highest_position": 64 * second,
        }
        for second in range(SECONDS)
    ]
    notices = [{"event": event, "time_ms": 1000 * (START + 31)} for event in ("fell-behind", "caught-up")]
    return {
        "load": {"began": START, "stopped": START + SECONDS, "rate": 100, "result": result(0)},
        "check": {
            "violations": {doctoring.violation: {"count": 0, "first": ""} for doctoring in DOCTORINGS},
            "outcomes": {"SEQUENCED": 6000, "DUPLICATE": 1, "CONFLICT": 1, "REFUSED": 0, "OPENED": 2},
            "deliveries": {"reference": 6000, **dict.fromkeys(ADAPTED_READERS, 10)},
            "outputs": 10,
            "intervals": intervals,
        },
        "readers": {"stalled": result(0, notices)},
        "stalled reader": {"name": "stalled", **span(20, 30)},
        "forwarded gateways": {"after": "the start", "expected": [2], "relayed": [2]},
        "standby": {"after": "the start", "lags_ms": [3]},
        "verified backup": result(0),
        "relay": result(None),
        "doctored rows": {"what": "loses a message", "violation": "acknowledged is lost", "count": 1},
    }


def of_adapters() -> dict[str, Any]:
    stories = {
        "block": "joined block fell-behind message caught-up",
        "crawl": "joined crawl fell-behind caught-up",
        "throw": "joined throw failed joined",
    }
    notices = [
        {"member": member, "event": event, "time_ms": 1000 * (START + second)}
        for member, story in stories.items()
        for second, event in enumerate(story.split())
    ]
    feed = [{"event": "session", "name": "a1B2c3D4e5"}, {"event": "closed", "recoveries": 1}]
    in_c = [
        {"event": event, "count": 10 * i} for i, event in enumerate(("located", "interrupted", "resumed", "closed"))
    ]
    printed = {"group": notices, "limited-group": [], "outputs": [{"event": "closed", "early": 5}]}
    printed.update({"soup": feed, "mold": feed, "c-reader": in_c, "c-gateway": in_c})
    return {
        "adapters": {name: result(0, map(dict, lines)) for name, lines in printed.items()},
        "swept bytes": 1000,
    }


def of_old_numbers() -> dict[str, Any]:
    own = [message._asdict() for message in Record(files(), {}).stream if message.client == 100]
    retries = [{**message, "outcome": "sequenced", "duplicate": True} for message in own]
    expired, told = [result(1, text="expired") for _ in range(2)], failure("unknown", "lost", messages(3, 1, 2))
    return {
        "old retries": {"client": 100, "sent": own, **result(0, retries)},
        "old conflict": failure("refused", "other bytes"),
        "look-up": {"client": 100, "seq": 5, **result(0, own[4:])},
        "false look-up": result(1),
        "after an expiry": {
            "after": "a reboot",
            "acknowledged": messages(1, 1, 8),
            "replay": result(0, messages(1, 1, 8)[2:]),
            "of the first": expired,
        },
        "while withheld": [messages(1, 1, 8)[2]["position"]],
        "gateway that was told more": {
            **told,
            "client": 3,
            "sent": ["3-1", "3-2", "3-3"],
            "sent since": 1,
            "replay": result(0, messages(3, 1, 1)),
        },
        "bookmark after a rollback": result(1),
        "plain copy": {"payloads": 5},
        "capture after the raise": {"stream": 100, "captured": 1000, "payloads": 0},
    }


def seconds(client, size, rate, sequenced, count=SECONDS):
    return [
        {
            "time": START + second,
            "client": client,
            "bytes": size,
            "rate": rate,
            "sequenced": sequenced(second),
            "failed": 0,
            "unanswered": 10,
            "p99_ms": 3,
        }
        for second in range(1, count + 1)
    ]


def of_overload():
    def until_blocked(second):
        return 200 * (second <= 8)

    runaways = [
        line
        for client, size in enumerate((200, 200, 2000, 20000), 1)
        for line in seconds(client, size, 0, lambda _: 100_000 // size)
    ]
    phases = [
        {"readers": readers, "printed bytes": [1], **span(10 * i, 10 * i + 8)}
        for i, readers in enumerate(("none", "live", "none"))
    ]
    return {
        "runaway": {
            "flooded": span(0, 8),
            "blocked": span(8, 11),
            "node memory KiB": [500_000],
            "statuses": [None, None],
            "seconds": [
                line
                for client, rate in ((1, 0), (2, 200), (11, 200))
                for line in seconds(client, 120, rate, until_blocked, 11)
            ],
        },
        "slow store": {
            "measured": span(10, 51),
            "objects": 10,
            "seconds": runaways + seconds(11, 200, 20, lambda _: 20),
        },
        "crowded links": {"phases": phases, "seconds": seconds(1, 1000, 750, lambda _: 750)},
    }


def of_holders() -> dict[str, list[Any]]:
    """A gateway publishes and is resumed; then it is not resumed again, and gets nothing in. Another one dies."""
    uses: list[dict[str, Any]] = [
        {"verb": "open", "name": "a", "history": 0, "generation": 1, "last": 0},
        {"verb": "publish", "name": "a", "digest": "1", "outcome": "sequenced", "seq": 1, "position": 64},
        {"verb": "resume", "name": "b", "source": "a", "history": 0, "generation": 2, "last": 1},
        {"verb": "resume", "name": "c", "source": "a", "error": "NotResumedException"},
        {"verb": "publish", "name": "a", "digest": "2", "outcome": "unknown", "ended by": "FENCED"},
    ]
    lines = [
        {"position": 64, "time": START * 10**9, "client": 1, "seq": 1, "digest": "1"},
        {"position": 128, "time": (START + 3) * 10**9, "client": 11, "event": "silent"},
    ]
    return {
        "use of an ID": [
            {"client": 1, "route": "direct", "began": START + at, "ended": START + at, **use}
            for at, use in enumerate(uses)
        ],
        "freed ID": [{"client": 10, "asked": {"generation": 0}, "may recount": False}],
        "followed": [{"lines": lines}],
        "idle gateway": [{"client": 12, "until": START + SECONDS}],
        "dead gateway": [{"client": 11, "killed": START, "awaited until": START + 4}],
    }


def of_groups() -> dict[str, Any]:
    """One member gets its two messages. The other gets one, and is told of a loss."""
    due = [{"position": 64 * seq, "client": 1, "seq": seq, "digest": str(seq)} for seq in (1, 2)]
    lines = [{"member": name, **message} for name, part in (("a", due), ("b", due[:1])) for message in part]
    members = {"a": {"due": due, "end": None}, "b": {"due": due[:1], "end": "lost"}}
    ending = {"member": "b", "event": "ended", "reason": "Its messages were lost."}
    return {"group's ending": {"case": "a loss", "members": members, "status": 0, "lines": [*lines, ending]}}
