"""Rules for conflicts, fences, twins, expiry and keys."""
from kit.rules import delivered, demand, demand_none, forged, mentions, rule, sequenced, summary
from kit.rules.nodes import ACKNOWLEDGMENT, DELIVERY


@rule(
    2,
    "a position that has expired is an error, never a gap",
    "numbers",
    forged("read an expired position", "status", 0),
    forged("read an expired position", "lines", DELIVERY),
)
def expired_is_an_error(record):
    result = record.one("read an expired position")
    demand(result["status"] == 1 and not delivered(result) and mentions(result["text"], "expired"), summary(result))
    return "exit 1"


@rule(
    3, "a number that is sent again with other bytes is refused", "numbers", forged("conflict", "lines", ACKNOWLEDGMENT)
)
def conflict_is_refused(record):
    result = record.one("conflict")
    demand([line["outcome"] for line in result["lines"]] == ["refused"], summary(result))
    return "refused"


@rule(
    3,
    "a new publisher learns the last number and fences the older, which gets nothing more in",
    "numbers",
    forged("fence", "newer.lines.0.seq", 1),
    forged("fence", "older.lines.1.outcome", "sequenced"),
)
def newer_fences_older(record):
    newer, older = record.one("fence")["newer"], record.one("fence")["older"]
    demand([line["seq"] for line in sequenced(newer)] == [2], f"the newer: {summary(newer)}")
    demand(
        len(older["lines"]) == 2 and len(sequenced(older)) == 1 and older["status"] == 1, f"the older: {summary(older)}"
    )
    return "the older was told"


@rule(
    3,
    "twins put each message in the stream once, across a fail-over",
    "numbers",
    forged("twins", "replay.lines", lambda lines: lines + lines[-1:]),
    forged("twins", "results.1.lines.0.position", 1),
)
def twins_put_each_in_once(record):
    seen = record.one("twins")
    stream = [(line["seq"], line["position"]) for line in delivered(seen["replay"])]
    demand(
        [seq for seq, _ in stream] == list(range(1, seen["sent"] + 1)),
        f"the stream has {len(stream)} of their {seen['sent']}",
    )
    for result in seen["results"]:
        demand(
            [(line["seq"], line["position"]) for line in sequenced(result)] == stream, "a twin was told other positions"
        )
    return f"{seen['sent']:,} messages"


@rule(
    3,
    "a number whose message has expired is not sequenced again, after every host has rebooted",
    "numbers",
    forged("retry after expiry", "retry.lines.0.outcome", "sequenced"),
    forged("retry after expiry", "retry.lines.99.outcome", "refused"),
    forged("retry after expiry", "replay.lines", DELIVERY),
)
def once_across_retention(record):
    retry, replay = record.one("retry after expiry")["retry"], record.one("retry after expiry")["replay"]
    demand(
        retry["status"] == 1
        and len(retry["lines"]) == 100
        and all(line["outcome"] == "unknown" and mentions(line["reason"], "expired") for line in retry["lines"]),
        f"the retries: {summary(retry)}",
    )
    demand(replay["status"] == 0 and not delivered(replay), f"the stream has that client's messages: {summary(replay)}")
    return f"{len(retry['lines'])} retries"


def all_turned_away(record, name):
    attempts = record.every(name)
    demand_none(
        (
            f"{attempt['what']}: {summary(attempt)}"
            for attempt in attempts
            if attempt["status"] != 1 or sequenced(attempt) or any("digest" in line for line in attempt["lines"])
        ),
        "attempts were not turned away",
    )
    return f"{len(attempts)} attempts"


@rule(8, "a key does what it allows", "keys", forged("rightful key", "status", 1), forged("rightful key", "lines", []))
def rightful_key_gets_in(record):
    attempts = record.every("rightful key")
    demand_none(
        (
            f"{attempt['what']}: {summary(attempt)}"
            for attempt in attempts
            if attempt["status"] != 0 or not attempt["lines"]
        ),
        "failed",
    )
    return f"{len(attempts)} attempts"


@rule(
    8,
    "a foreign or altered key gets nowhere",
    "keys",
    forged("false key", "status", 0),
    forged("false key", "lines", DELIVERY),
)
def false_key_gets_nowhere(record):
    return all_turned_away(record, "false key")


@rule(8, "a key does nothing beyond its role and its client IDs", "keys", forged("lesser key", "lines", ACKNOWLEDGMENT))
def lesser_key_stays_in_bounds(record):
    return all_turned_away(record, "lesser key")


def demand_revoked_in_use(record):
    gateway, subscriber = record.one("revoked in use")["gateway"], record.one("revoked in use")["subscriber"]
    demand([line["seq"] for line in sequenced(gateway)] == [1], f"the gateway: {summary(gateway)}")
    demand(len(delivered(subscriber)) == 1 and subscriber["status"] == 1, f"the subscriber: {summary(subscriber)}")


@rule(
    8,
    "once `key revoke` has returned, the key sends and gets nothing more, even after every host has rebooted",
    "keys",
    forged("revoked in use", "gateway.lines.1.outcome", "sequenced"),
    forged("revoked key", "status", 0),
    forged("revoked in use", "subscriber.lines", lambda lines: lines + DELIVERY),
)
def revoked_key_is_out(record):
    demand_revoked_in_use(record)
    return f"2 sessions, and {all_turned_away(record, 'revoked key')}"


@rule(
    8,
    "the stream has no message that was sent without the right",
    "keys",
    forged("messages of intruders", "lines", lambda lines: lines + DELIVERY),
)
def intruders_left_nothing(record):
    found = [(line["client"], line["seq"]) for line in delivered(record.one("messages of intruders"))]
    demand(found == [(2, 1)], f"it should have only client 2's message from before the revocation, but has {found}")
    return "none"
