"""Rules for relays. What their subscribers get is judged by the rules for the whole stream."""
from kit.record import Record
from kit.rules import demand, demand_none, forged, rule, summary

LEAST_SHARE = 0.9


@rule(
    2,
    "the relays' stream goes by multicast, and does so again after each failure",
    "multicast",
    forged("multicast", "sent", 0),
    forged("multicast", "stream", 0),
)
def stream_goes_by_multicast(record: Record) -> str:
    samples = record.every("multicast")
    demand(samples, "nothing was observed")
    for sample in samples:
        demand(sample["stream"] > 0, f"the stream stood still after {sample['after']}")
        demand(
            sample["sent"] >= LEAST_SHARE * sample["stream"],
            f"after {sample['after']}, {sample['sent']:,.0f} of {sample['stream']:,} bytes were multicast",
        )
    return f"{len(samples)} times"


@rule(
    5,
    "gateways publish through their host's relay while it works, and directly while it does not",
    "forwarding",
    forged("paths", "paths.0", lambda path: "udp" if path == "relay" else "relay"),
    forged("paths", "paths", []),
)
def gateways_follow_their_relay(record: Record) -> str:
    samples = record.every("paths")
    demand(samples, "nothing was observed")
    for sample in samples:
        demand(
            set(sample["paths"]) == {sample["expected"]},
            f"after {sample['after']}, the gateways used {sample['paths']}, not {sample['expected']}",
        )
    return f"{len(samples)} times"


@rule(
    2,
    "no failure of its relay makes a live gateway silent or closed",
    "forwarding",
    forged("events of steady gateways", "lines", lambda lines: lines + [{"event": "silent", "client": 100}]),
    forged("events of steady gateways", "lines", []),
    figure="{} events, all `opened`",
)
def relay_silences_nobody(record: Record) -> int:
    replay = record.one("events of steady gateways")
    demand(replay["status"] == 0 and replay["lines"], f"the replay of their events: {summary(replay)}")
    demand_none((line for line in replay["lines"] if line["event"] != "opened"), "events say otherwise")
    return len(replay["lines"])
