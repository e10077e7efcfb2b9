"""Holds records to the rules, shows that each rule can fail, and prints the result."""
import collections

from kit.record import NoEvidence
from kit.rules import EVERY_SCENARIO, RULES, WHOLE_STREAM, Broken
from kit.sample import sample
from kit.scenarios import SCENARIOS

PASS, FAIL, SKIPPED = "PASS", "FAIL", "SKIPPED"
# `rule` is an index into RULES. `detail` is the key figure of a pass, and otherwise says why.
Verdict = collections.namedtuple("Verdict", "rule scenario result detail")
# Parsing a doctored copy takes as long as parsing the record, so larger ones are not doctored.
MOST_LINES_TO_DOCTOR = 150_000


def rules_for(scenario):
    return [
        index
        for index, rule in enumerate(RULES)
        if rule.scope == EVERY_SCENARIO
        or (scenario.whole_stream if rule.scope == WHOLE_STREAM else scenario.name in rule.scope.split())
    ]


def judge(index, name, record, without_evidence=FAIL):
    try:
        return Verdict(index, name, PASS, RULES[index].judge(record))
    except Broken as broken:
        return Verdict(index, name, FAIL, str(broken))
    except NoEvidence as lack:
        return Verdict(index, name, without_evidence, f"no evidence: {lack}")
    except (LookupError, TypeError, ValueError) as surprise:
        return Verdict(index, name, FAIL, f"the record has something that the rule did not expect: {surprise!r}")


def judge_scenario(scenario, record):
    return [judge(index, scenario.name, record) for index in rules_for(scenario)]


def judge_by_hand(record):
    """A record that no scenario made must have the recorder's files. Rules that need anything more are skipped."""
    general = [index for index, rule in enumerate(RULES) if rule.scope in (EVERY_SCENARIO, WHOLE_STREAM)]
    stalls = [
        index
        for index, rule in enumerate(RULES)
        if rule.scope == "stalled-in-light-traffic" and "stall" in record.observations
    ]
    try:
        without_evidence = record.stream and record.offers and SKIPPED
    except NoEvidence:
        without_evidence = FAIL
    return [judge(index, "the record", record, without_evidence) for index in general + stalls]


def doctor(record, indexes):
    """Returns how many doctorings were tried, and a line for each that did not break its rule."""
    tried, missed = 0, []
    for rule in (RULES[index] for index in indexes):
        for doctoring in rule.doctorings:
            tried += 1
            doctored = doctoring(record)
            try:
                rule.judge(doctored)
                missed.append(f"'{rule.text}' holds after the doctoring that {doctoring.__doc__ or doctoring.__name__}")
            except Broken:
                pass
    return tried, missed


def doctor_real(record, verdicts, most_lines=MOST_LINES_TO_DOCTOR):
    """Doctors a real record for each rule that it keeps. One whose stream is already broken is left alone."""
    is_small = sum(map(len, record.files.values())) <= most_lines
    is_sound = all(
        verdict.result != FAIL for verdict in verdicts if RULES[verdict.rule].scope in (EVERY_SCENARIO, WHOLE_STREAM)
    )
    return doctor(
        record,
        [
            verdict.rule
            for verdict in verdicts
            if verdict.result == PASS and is_sound and (is_small or RULES[verdict.rule].scope != WHOLE_STREAM)
        ],
    )


def self_test():
    """Every rule must hold on the sample, and break on each doctored copy of it."""
    record, indexes = sample(), range(len(RULES))
    tried, problems = doctor(record, indexes)
    played = {index for scenario in SCENARIOS.values() for index in rules_for(scenario)}
    for index, rule in enumerate(RULES):
        if (verdict := judge(index, "sample", record)).result != PASS:
            problems.append(f"'{rule.text}' breaks on the sample: {verdict.detail}")
        if not rule.doctorings or index not in played:
            problems.append(f"'{rule.text}' has no doctoring, or no scenario")
    return tried, problems


def report(verdicts, doctored=None):
    """Prints a line for every rule that has a verdict, and returns the exit status. `doctored` comes from `doctor`."""
    by_rule, results = collections.defaultdict(list), []
    for verdict in verdicts:
        by_rule[verdict.rule].append(verdict)
    for index, theirs in sorted(by_rule.items()):
        rule = RULES[index]
        result, detail = conclusion(rule, theirs)
        known = " (known limit)" if rule.known_limit and result == FAIL else ""
        print_line(result, rule.promise, rule.text + known, detail)
        results.append(result + known)
    if doctored:
        tried, problems = doctored
        results.append(FAIL if problems else PASS)
        print_line(
            results[-1],
            0,
            "every rule fails on a doctored record",
            "; ".join(problems) or f"{tried} doctorings, all caught",
        )
    failed = sum(result.startswith(FAIL) for result in results)
    known = failed - results.count(FAIL)
    if known:
        print(f"Known limits among the failures: {known}.")
    print(f"{results.count(PASS)} passed, {failed} failed, {results.count(SKIPPED)} skipped")
    return 1 if failed else 0


def conclusion(rule, verdicts):
    failed, passed, skipped = (
        [verdict for verdict in verdicts if verdict.result == result] for result in (FAIL, PASS, SKIPPED)
    )
    if failed:
        return FAIL, " | ".join(f"in {verdict.scenario}, {verdict.detail}" for verdict in failed)
    if not passed:
        return SKIPPED, skipped[0].detail
    without = f", without {' and '.join(verdict.scenario for verdict in skipped)}" if skipped else ""
    return PASS, rule.figure.format(rule.combine(verdict.detail for verdict in passed)) + without


def print_line(result, promise, text, detail):
    print(f"{result:7} {f'promise {promise}' if promise else 'the kit':9}  {text}: {' '.join(detail.split())}")
