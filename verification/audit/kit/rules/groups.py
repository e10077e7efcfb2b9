"""The rule for members of a group that meet an expiry, a revocation or an accepted loss."""
from kit.record import Record
from kit.rules import demand, forged, identity, mentions, rule

ENDING = "group's ending"


@rule(
    2,
    "a group's member gets exactly its part up to an expiry, a revocation or a loss that ends it, and is told which",
    "group-endings",
    forged(ENDING, "status", None),
    forged(ENDING, "lines", lambda lines: lines[1:]),
    forged(ENDING, "lines", lambda lines: lines[:1] + lines),
    forged(ENDING, "lines", lambda lines: [{**line, "reason": ""} for line in lines]),
    forged(ENDING, "members", lambda members: {name: {**one, "end": None} for name, one in members.items()}),
    figure="{} members",
)
def members_end_as_they_must(record: Record) -> int:
    for seen in record.every(ENDING):
        demand(seen["status"] == 0, f"after {seen['case']}, the group exited with {seen['status']}: {seen.get('text')}")
        for name, member in seen["members"].items():
            who = f"after {seen['case']}, the member '{name}'"
            lines = [line for line in seen["lines"] if line["member"] == name]
            if member["end"]:
                last = lines.pop() if lines else {}
                demand(mentions(last.get("reason"), member["end"]), f"{who} was not told why it ended: {last}")
            demand(all("event" not in line for line in lines), f"{who} was ended: {lines[-1:]}")
            got, due = list(map(identity, lines)), list(map(identity, member["due"]))
            demand(got == due, f"{who} got {len(got)} messages, which are not its {len(due)}")
    return sum(len(seen["members"]) for seen in record.every(ENDING))
