"""Doctorings of the recorder's files. Each works on any record, and picks a message from the middle of it."""
from kit.record import Record


def rewritten(record, names, change):
    """`change` maps a line to the lines that take its place."""
    files = {name: [new for line in record.files[name] for new in change(line)] for name in names}
    return Record({**record.files, **files}, record.observations)


def appended(record, name, *lines):
    return Record({**record.files, name: record.files.get(name, []) + list(lines)}, record.observations)


def victim(record):
    """A message of the first gateway that was acknowledged when it was first sent, and never sent again."""
    offers = [offer for offer in record.offers if offer.client == record.offers[0].client]
    retried = {offer.seq for offer in offers if offer.outcome != "sequenced" or offer.duplicate}
    fresh = [offer for offer in offers if offer.seq not in retried]
    return fresh[len(fresh) // 2]


def in_readers(record, names, change):
    prefix = f"M {victim(record).position} "
    return rewritten(record, names, lambda line: change(line) if line.startswith(prefix) else [line])


def in_answer(record, change):
    offer = victim(record)
    answer = f" {offer.seq} sequenced {offer.position} "
    return rewritten(record, [f"pub-{offer.client}"], lambda line: change(line) if answer in line else [line])


def with_field(line, index, change):
    fields = line.split(" ")
    fields[index] = str(change(fields[index]))
    return " ".join(fields)


def further_process(record, *lines):
    """Adds a run of `pub`, long after the rest, to the victim's file. In a line, {0} is a time and {1} is 9 s later."""
    when = victim(record).sent + 100_000
    return appended(
        record, f"pub-{victim(record).client}", f"B {when - 10} 5", *(line.format(when, when + 9) for line in lines)
    )


def lose_a_message(record):
    return in_readers(record, record.named("replay-"), lambda line: [])


def move_an_acknowledgment(record):
    return in_answer(record, lambda line: [with_field(line, 4, lambda position: int(position) + 8)])


def tear_a_message(record):
    return in_readers(record, record.named("replay-"), lambda line: [with_field(line, 5, lambda _: "0" * 16)])


def change_one_nodes_bytes(record):
    return in_readers(record, record.named("replay-")[-1:], lambda line: [with_field(line, 5, lambda _: "0" * 16)])


def skip_a_delivery(record):
    return in_readers(record, ["sub-start"], lambda line: [])


def deliver_twice(record):
    return in_readers(record, ["sub-start"], lambda line: [line, line])


def reorder_deliveries(record):
    first, second = record.stream_lines[:2]
    return rewritten(record, ["sub-start"], lambda line: [{first: second, second: first}.get(line, line)])


def deliver_something_uncommitted(record):
    last = record.stream_lines[-1]
    extra = with_field(last, 1, lambda position: int(position) + 64)
    return rewritten(record, ["sub-start"], lambda line: [line, extra] if line == last else [line])


def cut_a_subscriber_short(record):
    return rewritten(record, ["sub-start"], lambda line: [] if line == record.stream_lines[-1] else [line])


def end_a_subscriber_early(record):
    return rewritten(record, ["sub-start"], lambda line: ["E 0 1"] if line[0] == "E" else [line])


def fail_a_replay(record):
    return rewritten(
        record,
        record.named("replay-")[-1:],
        lambda line: [with_field(line, 2, lambda _: 1)] if line[0] == "E" else [line],
    )


def lower_a_position(record):
    return in_readers(record, record.named("replay-"), lambda line: [with_field(line, 1, lambda _: 0)])


def turn_time_back(record):
    return in_readers(record, record.named("replay-"), lambda line: [with_field(line, 4, lambda _: 1)])


def freeze_timestamps(record):
    frozen = record.stream[-1].stamp_ns + 40 * 86400 * 10**9
    return rewritten(
        record,
        record.named("replay-"),
        lambda line: [with_field(line, 4, lambda _: frozen)] if line[0] == "M" else [line],
    )


def sequence_twice(record):
    return in_readers(
        record, record.named("replay-"), lambda line: [line, with_field(line, 1, lambda position: int(position) + 1)]
    )


def call_a_retry_new(record):
    offer = victim(record)
    return further_process(
        record, f"S {{0}} {offer.seq} {offer.digest}", f"O {{0}} {offer.seq} sequenced {offer.position} False "
    )


def refuse_what_got_in(record):
    return in_answer(record, lambda line: [" ".join(line.split()[:3]) + " refused None None made up"])


def refuse_a_retry(record):
    offer = victim(record)
    return further_process(
        record, f"S {{0}} {offer.seq} {offer.digest}", f"O {{0}} {offer.seq} refused None None made up"
    )


def give_no_answer(record):
    return further_process(record, "S {0} 1 0", "E {0} 0")


def answer_late(record):
    return further_process(record, "S {0} 1 0", "O {1} 1 unknown None None made up")


def answer_out_of_turn(record):
    return in_answer(record, lambda line: [with_field(line, 2, lambda seq: int(seq) + 1)])


def acknowledge_without_a_majority(record):
    offer = victim(record)
    marks = [f"{offer.sent - 0.00001:.5f} down", f"{offer.answered + 0.00001:.5f} up"]
    return Record({**record.files, "marks": marks}, record.observations)


def never_resume(record):
    when = victim(record).sent + 100_000
    return appended(record, "marks", f"{when} down", f"{when + 1} up")


def leave_a_reader_untold(record):
    return rewritten(record, record.one("stall")["readers"][-1:], lambda line: [] if "fell-behind" in line else [line])


def never_catch_up(record):
    return rewritten(record, record.one("stall")["readers"][:1], lambda line: [] if "caught-up" in line else [line])


def slow_publishers_in_the_stall(record):
    stall = record.one("stall")

    def delayed(line):
        is_in_stall = line[0] == "O" and stall["from"] < float(line.split()[1]) < stall["to"]
        return [with_field(line, 1, lambda when: float(when) + 0.5) if is_in_stall else line]

    return rewritten(record, record.named("pub-"), delayed)


def crash_a_node(record):
    return appended(record, "node-0.log", "AUDIT 0 stopped by itself with status 1")
