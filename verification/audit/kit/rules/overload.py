"""Rules for overload. They read the lines that Gateways.java prints, one for each gateway and second."""
import collections
import math
import statistics

from kit.record import NoEvidence
from kit.rules import demand, demand_none, forged, rule

MIB = 1 << 20
# docs/promises.md allows a gateway 1 MiB in flight. This limit is twice that.
UNANSWERED_BYTES = 2 * MIB
# A heap of 400 MiB, and buffers for a handful of sessions. The term buffers are shared memory, and are not counted.
NODE_MEMORY_BYTES = 1024 * MIB
TURNS_SECONDS, TURNS_FACTOR = 40, 2
LONGEST_SILENCE_S = 20
CROWD_RATE_SHARE, CROWD_P99_FACTOR, CROWD_P99_SLACK_MS = 0.95, 1.5, 2


def within(seconds, span):
    """Each gateway's lines for the seconds that ended in the span."""
    by_client = collections.defaultdict(list)
    for second in seconds:
        if span["from"] < second["time"] <= span["to"]:
            by_client[second["client"]].append(second)
    if not by_client:
        raise NoEvidence("the gateways printed nothing while they were measured")
    return by_client


def changed(client, **fields):
    return lambda seconds: [{**second, **fields} if second["client"] == client else second for second in seconds]


def beside_readers(change):
    def doctor(seen):
        crowded = [phase for phase in seen["phases"] if phase["readers"] != "none"]
        for second in seen["seconds"]:
            if any(phase["from"] < second["time"] <= phase["to"] for phase in crowded):
                second.update(change(second))
        return seen

    return doctor


@rule(
    7,
    "beside a runaway, every other gateway is served in every second, and none of its messages fails",
    "runaway",
    forged("runaway", "seconds", changed(2, sequenced=0)),
    forged("runaway", "seconds", changed(11, failed=1)),
)
def runaway_starves_nobody(record):
    seen = record.one("runaway")
    seconds = [second for lines in within(seen["seconds"], seen["flooded"]).values() for second in lines]
    light = [second for second in seconds if second["rate"]]
    demand_none(
        (second for second in light if second["failed"] or not second["sequenced"]),
        "seconds of light gateways were not served",
    )
    rate = statistics.median(second["sequenced"] for second in seconds if not second["rate"])
    return (
        f"it got {rate:,.0f} a second, and the others' worst p99 was {max(second['p99_ms'] for second in light):.0f} ms"
    )


@rule(
    7,
    "a runaway is held back: it never has over 2 MiB unanswered, even while nothing commits",
    "runaway",
    forged("runaway", "seconds", changed(1, unanswered=1_000_000)),
)
def runaway_is_held_back(record):
    seen = record.one("runaway")
    if all(second["sequenced"] for second in within(seen["seconds"], seen["blocked"])[1]):
        raise NoEvidence("commits did not stop for a whole second")
    most = max(second["unanswered"] * second["bytes"] for second in seen["seconds"] if not second["rate"])
    demand(most <= UNANSWERED_BYTES, f"it had {most:,} bytes unanswered")
    return f"at most {most:,} bytes"


@rule(
    7,
    "under overload a node's own memory stays below 1 GiB, and a client lives in a heap of 256 MiB",
    "runaway",
    forged("runaway", "node memory KiB.0", 2 * MIB),
    forged("runaway", "statuses.0", 3),
)
def memory_is_bounded(record):
    seen = record.one("runaway")
    most = max(seen["node memory KiB"]) * 1024
    demand(all(status is None for status in seen["statuses"]), f"a client ended by itself: {seen['statuses']}")
    demand(most < NODE_MEMORY_BYTES, f"a node had {most // MIB} MiB")
    return f"at most {most // MIB} MiB"


def behind_a_slow_store(record):
    seen = record.one("slow store")
    by_client = {client: lines[:TURNS_SECONDS] for client, lines in within(seen["seconds"], seen["measured"]).items()}
    if not seen["objects"] or any(len(lines) < TURNS_SECONDS for lines in by_client.values()):
        raise NoEvidence("nothing reached the store, or the gateways did not run for the 40 s")
    return by_client


@rule(
    7,
    "with a cold store of 1 MB/s, every gateway of a `Kestrel` is served in each 20 s",
    "uneven-turns",
    forged("slow store", "seconds", changed(11, sequenced=0)),
    figure="the longest silence was under {} s",
)
def slow_store_starves_nobody(record):
    longest = 0
    for client, lines in behind_a_slow_store(record).items():
        silence = max(map(len, "".join(" " if second["sequenced"] else "-" for second in lines).split(" ")))
        demand(silence < LONGEST_SILENCE_S, f"client {client} had no acknowledgment for {silence} s")
        longest = max(longest, silence)
    return longest + 2  # It may reach into the second before and the second after.


@rule(
    7,
    "with a cold store of 1 MB/s, four runaways of one `Kestrel` get payload within a factor of 2 over 40 s",
    "uneven-turns",
    forged("slow store", "seconds", changed(4, bytes=200_000)),
)
def turns_go_by_bytes(record):
    shares = [
        sum(second["sequenced"] * second["bytes"] for second in lines)
        for _, lines in sorted(behind_a_slow_store(record).items())
        if not lines[0]["rate"]
    ]
    factor = max(shares) / max(1, min(shares))
    figure = f"a factor of {factor:.2f}: {', '.join(f'{share / 1e6:.2f}' for share in shares)} MB"
    demand(len(shares) == 4 and min(shares) > 0 and factor <= TURNS_FACTOR, figure)
    return figure


SLOWER = forged("crowded links", "", beside_readers(lambda second: {"sequenced": second["sequenced"] / 2}))
LATER = forged("crowded links", "", beside_readers(lambda second: {"p99_ms": 1000}))


@rule(4, "on full links, subscribers leave a runaway 95% of its rate", "crowded-links-at-peak", SLOWER)
@rule(
    4,
    "on full links, subscribers leave publishers 95% of their rate, and their p99 within 1.5 times and 2 ms",
    "crowded-links",
    SLOWER,
    LATER,
)
def readers_slow_nobody(record):
    """A phase with readers is compared with the worse of the two quiet phases beside it.

    The p99 is the median of each second's, so that a moment in which the machine is busy with something else does not
    decide the result. A runaway has no p99, since no time is set at which its messages are due.
    """
    seen = record.one("crowded links")

    def measure(phase):
        gateways = within(seen["seconds"], phase).values()
        p99s_ms = [second["p99_ms"] or math.inf for seconds in gateways for second in seconds if second["rate"]]
        rate = sum(statistics.mean(second["sequenced"] for second in seconds) for seconds in gateways)
        return rate, statistics.median(p99s_ms or [0])

    phases, figures, holds = seen["phases"], [], True
    for before, crowded, after in zip(phases[::2], phases[1::2], phases[2::2]):
        demand(all(crowded["printed bytes"]), f"a subscriber from {crowded['readers']} got nothing")
        (rate, p99_ms), (quiet_rates, quiet_p99s_ms) = measure(crowded), zip(measure(before), measure(after))
        demand(min(quiet_rates) > 0, "nothing was sequenced even with no readers")
        share, quiet_ms = rate / min(quiet_rates), max(quiet_p99s_ms)
        holds = holds and share >= CROWD_RATE_SHARE and p99_ms <= CROWD_P99_FACTOR * quiet_ms + CROWD_P99_SLACK_MS
        latency = f" and a p99 of {p99_ms:.1f} ms against {quiet_ms:.1f}" if p99_ms else ""
        figures.append(f"beside readers from {crowded['readers']}, {share:.0%} of the rate{latency}")
    demand(holds, "; ".join(figures))
    return "; ".join(figures)
