"""A rule is a function of a record. It returns its key figure, or raises `Broken`.

Each comes with doctorings: edits that turn a record which keeps the rule into one that must break it.
"""
import collections
import copy
import re
from collections.abc import Callable

from kit.record import Record

Rule = collections.namedtuple("Rule", "promise text judge scope doctorings figure combine known_limit")
Judge = Callable[[Record], object]
RULES = []

# The scopes of rules that are not tied to named scenarios.
EVERY_SCENARIO = "every scenario"
WHOLE_STREAM = "every scenario under load"


class Broken(Exception):
    """The record breaks the rule."""


def rule(promise, text, scope, *doctorings, figure="{}", combine=max, known_limit=False) -> Callable[[Judge], Judge]:
    """Registers a rule. `scope` may be scenarios' names with spaces between. `combine` makes one figure of theirs."""

    def register(judge):
        RULES.append(Rule(promise, text, judge, scope, doctorings, figure, combine, known_limit))
        return judge

    return register


def demand(condition, otherwise):
    if not condition:
        raise Broken(otherwise)


def demand_none(offenders, what):
    offenders = list(offenders)
    if offenders:
        raise Broken(f"{len(offenders):,} {what}; the first: {str(offenders[0])[:260]}")


def mentions(text, pattern):
    """Messages are matched loosely, since their wording is no part of a promise."""
    return re.search(pattern, text or "", re.IGNORECASE) is not None


def sequenced(result):
    return [line for line in result["lines"] if line.get("outcome") == "sequenced"]


def delivered(result):
    return [line for line in result["lines"] if "event" not in line]


def identity(message):
    return message["position"], message["client"], message["seq"], message["digest"]


def summary(result):
    return f"exit {result['status']}, {len(result['lines'])} lines, '{result['text'][-200:]}'"


def leaders(statuses):
    """Every node that was called the leader, or called itself one."""
    return {status["leader"] for status in statuses} - {None} | {
        node["id"] for status in statuses for node in status["nodes"] if node["role"] == "leader"
    }


def forged(name, path, value):
    """A doctoring that sets `path` in the last observation of that name. `value` may be a function of the old one."""

    def doctor(record):
        values = record.every(name)[:-1] + [copy.deepcopy(record.one(name))]
        parent, key = values, -1
        for step in filter(None, path.split(".")):
            parent = parent[key]
            key = int(step) if isinstance(parent, list) else step
        parent[key] = value(parent[key]) if callable(value) else value
        return Record(record.files, {**record.observations, name: values})

    doctor.__doc__ = f"changes {path or 'all'} in '{name}'"
    return doctor


from kit.rules import stream, nodes, clients, history, endings, overload  # noqa: E402 (they register themselves)
from kit.rules import members, filters, relays, services, backups, rolling, stores, peak, peak_timing  # noqa: E402
from kit.rules import adapters, old_numbers, holders, groups  # noqa: E402

RULES.sort(key=lambda registered: registered.promise)
