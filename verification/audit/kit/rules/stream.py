"""Rules for what the recorder's gateways and subscribers saw."""
import bisect
import collections
import datetime
import itertools
import re
import statistics

from kit.record import NoEvidence
from kit.recorder import DEFAULT_TIMEOUT_S, PATIENT_TIMEOUT_S
from kit.rules import WHOLE_STREAM, demand, demand_none, rule
from kit.rules import doctoring as d

JVM_START_S = 3  # A message that is given to a `pub` which has only just been started is timed from then.
LATE_ANSWER_S = 3  # Beyond the timeout, as `kestrel chaos` allows.
RESUME_S = 10  # From the command that restarts nodes or heals a network.
CLOCK_ERROR_S = 2


def acknowledged(record):
    return [offer for offer in record.offers if offer.outcome == "sequenced"]


def wait_s(offer):
    return offer.answered - max(offer.sent, offer.began + JVM_START_S)


@rule(
    1,
    "an acknowledged message is in the stream, at its position and with its bytes",
    WHOLE_STREAM,
    d.lose_a_message,
    d.move_an_acknowledgment,
    d.tear_a_message,
    figure="{:,} acknowledgments",
    combine=sum,
)
def acknowledged_stays(record):
    def is_kept(offer):
        message = record.by_number.get((offer.client, offer.seq))
        return message and (message.position, message.digest) == (offer.position, offer.digest)

    demand_none(
        (
            f"client {offer.client} seq {offer.seq} at {offer.position}"
            for offer in acknowledged(record)
            if not is_kept(offer)
        ),
        "acknowledged messages are lost, moved or changed",
    )
    return len(acknowledged(record))


@rule(
    2,
    "every subscriber and replay gets the same messages, with no gap, duplicate or reordering",
    WHOLE_STREAM,
    d.change_one_nodes_bytes,
    d.skip_a_delivery,
    d.deliver_twice,
    d.reorder_deliveries,
    d.deliver_something_uncommitted,
    figure="{:,} deliveries",
    combine=sum,
)
def readers_agree(record):
    positions = [message.position for message in record.stream]
    for reader in record.readers:
        at = (
            bisect.bisect_left(positions, int(reader.lines[0].split()[1]))
            if reader.start == "live" and reader.lines
            else 0
        )
        expected = itertools.chain(record.stream_lines[at:], itertools.repeat("ended"))
        demand_none(
            (
                f"'{got}' where the stream has '{wanted}'"
                for got, wanted in zip(reader.lines, expected)
                if got != wanted
            ),
            f"deliveries to {reader.name} differ",
        )
    return sum(len(reader.lines) for reader in record.readers)


@rule(
    2,
    "every subscriber resumes by itself, and it and a replay from every node reach the end",
    WHOLE_STREAM,
    d.cut_a_subscriber_short,
    d.end_a_subscriber_early,
    d.fail_a_replay,
    figure="{} readers",
    combine=sum,
)
def readers_reach_the_end(record):
    finished = max((when for when, text in record.marks if text == "finished"), default=0)
    for reader in record.readers:
        if reader.name.startswith("replay-"):
            demand(reader.status == "0", f"{reader.name} exited with {reader.status}")
        else:
            demand(reader.ended >= finished, f"{reader.name} exited by itself, with {reader.status}")
        demand(reader.lines[-1:] == record.stream_lines[-1:], f"{reader.name} did not reach the last message")
    return len(record.readers)


@rule(
    2,
    "positions rise, and timestamps never go back",
    WHOLE_STREAM,
    d.lower_a_position,
    d.turn_time_back,
    figure="{:,} messages",
    combine=sum,
)
def positions_and_time_rise(record):
    demand_none(
        (
            later
            for earlier, later in zip(record.stream, record.stream[1:])
            if later.position <= earlier.position or later.stamp_ns < earlier.stamp_ns
        ),
        "messages go back",
    )
    return len(record.stream)


@rule(
    2,
    "after a leader's clock was 40 days ahead, timestamps are within 2 s of the time again",
    "wrong-clock",
    d.freeze_timestamps,
    figure="at most {:.3f} s off",
)
def timestamps_recover(record):
    days = sorted(re.findall(r"(?m)^\d{4}-\d\d-\d\d", "\n".join(record.files.get("node-0.log", []))))
    if not days or (datetime.date.fromisoformat(days[-1]) - datetime.date.fromisoformat(days[0])).days < 39:
        raise NoEvidence("the dates in the node's log do not show that its clock was ever ahead")
    errors_s = []
    for span in record.every("clocks right again"):
        offers = [
            offer for offer in acknowledged(record) if span["from"] < offer.sent < span["to"] and not offer.duplicate
        ]
        demand(offers, "nothing was acknowledged after the clock was right again")
        for offer in offers:
            stamp_s = record.by_number[offer.client, offer.seq].stamp_ns / 1e9
            errors_s.append(max(0, offer.sent - stamp_s, stamp_s - offer.answered))
    wrong = sum(error > CLOCK_ERROR_S for error in errors_s)
    demand(not wrong, f"{wrong:,} of {len(errors_s):,} timestamps are off, by up to {max(errors_s):,.0f} s")
    return max(errors_s)


@rule(
    3,
    "a client's numbers are in the stream once each, and in order",
    WHOLE_STREAM,
    d.sequence_twice,
    d.lose_a_message,
    figure="{:,} messages",
    combine=sum,
)
def once_and_in_order(record):
    last = collections.Counter()
    for message in record.stream:
        demand(message.seq == last[message.client] + 1, f"{message} follows number {last[message.client]}")
        last[message.client] = message.seq
    return len(record.stream)


@rule(
    3,
    "a retry of an acknowledged number is called a duplicate",
    WHOLE_STREAM,
    d.call_a_retry_new,
    figure="{:,} retries",
    combine=sum,
)
def retries_are_duplicates(record):
    seen, retries = set(), []
    for offer in acknowledged(record):
        if (offer.client, offer.seq) in seen:
            retries.append(offer)
        seen.add((offer.client, offer.seq))
    demand_none(
        (f"client {offer.client} seq {offer.seq}" for offer in retries if not offer.duplicate),
        "were acknowledged as new twice",
    )
    return len(retries)


def told_and_resumes(record):
    readers, delays_s = {reader.name: reader for reader in record.readers}, []
    for stall in record.every("stall"):
        for name in stall["readers"]:
            events = [(when, event) for when, event in readers[name].events if when >= stall["to"]]
            told = [when for when, event in events if event == "fell-behind"]
            demand(told, f"{name} got no fell-behind event after a stall of {stall['to'] - stall['from']:.0f} s")
            demand(
                any(event == "caught-up" and when >= told[0] for when, event in events),
                f"{name} got no caught-up event",
            )
            delays_s.append(told[0] - stall["to"])
    return max(delays_s)


for traffic, how in ("heavy", "falls out of the nodes' memory"), ("light", "is stopped for 10 s in light traffic"):
    rule(
        4,
        f"a subscriber that {how} is told, and catches up",
        f"stalled-in-{traffic}-traffic",
        d.leave_a_reader_untold,
        d.never_catch_up,
        figure="told {:.2f} s after it woke",
    )(told_and_resumes)


@rule(
    4,
    "a stopped subscriber does not slow publishers: their median wait stays within twice its value and 5 ms",
    "stalled-in-heavy-traffic",
    d.slow_publishers_in_the_stall,
)
def stall_slows_nobody(record):
    stall, waits_ms = record.one("stall"), {True: [], False: []}
    for offer in acknowledged(record):
        if offer.sent > offer.began + JVM_START_S:
            waits_ms[stall["from"] < offer.sent < stall["to"]].append((offer.answered - offer.sent) * 1e3)
    demand(waits_ms[True] and waits_ms[False], "nothing was acknowledged in the stall, or nothing outside it")
    during, otherwise = statistics.median(waits_ms[True]), statistics.median(waits_ms[False])
    figure = f"{during:.1f} ms in the stall, {otherwise:.1f} outside"
    demand(during <= 2 * otherwise + 5, figure)
    return figure


@rule(
    5,
    "every message gets one outcome, in its turn, within its timeout and 3 s",
    WHOLE_STREAM,
    d.give_no_answer,
    d.answer_late,
    d.answer_out_of_turn,
    figure="the slowest with a timeout of 5 s took {:.1f} s",
)
def one_prompt_outcome(record):
    offers = [offer for offer in record.offers if offer.outcome != "killed"]
    demand_none((offer for offer in offers if offer.outcome == "none"), "messages had no outcome")
    demand_none((offer for offer in offers if offer.told_seq not in (offer.seq, None)), "outcomes were out of turn")
    demand_none((offer for offer in offers if wait_s(offer) > offer.timeout + LATE_ANSWER_S), "outcomes were late")
    return max((wait_s(offer) for offer in offers if offer.timeout == DEFAULT_TIMEOUT_S), default=0)


@rule(
    5,
    "a refused message is absent, and the stream has only whole messages that were sent",
    WHOLE_STREAM,
    d.refuse_what_got_in,
    d.refuse_a_retry,
    d.tear_a_message,
    figure="{:,} refusals",
    combine=sum,
)
def refused_is_absent(record):
    may_be_in, known_in, refusals = set(), set(), 0
    for offer in record.offers:
        message = offer.client, offer.seq, offer.digest
        if offer.outcome == "refused":
            refusals += 1
            demand(message not in known_in, f"a retry of what had been acknowledged was called refused: {offer}")
        else:
            may_be_in.add(message)
        if offer.outcome == "sequenced":
            known_in.add(message)
    recorded = {offer.client for offer in record.offers}
    demand_none(
        (m for m in record.stream if m.client in recorded and (m.client, m.seq, m.digest) not in may_be_in),
        "messages in the stream were refused, or never sent",
    )
    return refusals


@rule(
    5,
    "nothing is sequenced without a majority",
    WHOLE_STREAM,
    d.acknowledge_without_a_majority,
    figure="{} spells with none",
    combine=sum,
)
def nothing_without_a_majority(record):
    spells = [outage for outage in record.outages if outage.kind == "down"]
    demand_none(
        (
            f"client {offer.client} seq {offer.seq}"
            for offer in acknowledged(record)
            if not offer.duplicate
            and any(spell.began < offer.sent and offer.answered < spell.ended for spell in spells)
        ),
        "messages were sent and acknowledged while there was no majority",
    )
    return len(spells)


@rule(
    5,
    "while a minority fails, every message is sequenced within 5 s",
    WHOLE_STREAM,
    d.refuse_a_retry,
    d.answer_late,
    figure="the longest wait was {:.2f} s",
)
def a_majority_serves(record):
    offers = [
        offer
        for offer in record.offers
        if offer.outcome != "killed"
        and not any(offer.answered > outage.began and offer.sent < outage.ended + RESUME_S for outage in record.outages)
    ]
    demand_none(
        (offer for offer in offers if offer.outcome != "sequenced" or wait_s(offer) > DEFAULT_TIMEOUT_S),
        "messages failed or waited longer",
    )
    return max([0] + [wait_s(offer) for offer in offers])


@rule(
    5,
    "when a majority is back, waiting gateways are served within 10 s",
    WHOLE_STREAM,
    d.never_resume,
    figure="the slowest after {:.1f} s",
)
def service_resumes(record):
    answers = {offer.client: [] for offer in record.offers if offer.timeout == PATIENT_TIMEOUT_S}
    for offer in acknowledged(record):
        answers.get(offer.client, []).append(offer.answered)
    delays_s = [0]
    for up in {outage.ended for outage in record.outages}:
        for client, times in answers.items():
            delays_s.append(min((when - up for when in times if when > up), default=float("inf")))
            demand(delays_s[-1] <= RESUME_S, f"client {client} waited {delays_s[-1]:.1f} s after the mark at {up:.1f}")
    return max(delays_s)
