"""Edits of real rows, each of which Check.java must report as a certain violation. Rows.java describes the rows."""
import shutil
import struct
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

Kind = IntEnum(
    "Kind",
    "MESSAGE OPENED CLOSED SILENT TIME SEQUENCED DUPLICATE REFUSED CONFLICT UNKNOWN UNANSWERED UNSENT CRASHED",
    start=0,
)
Row = list[int]
Edit = Callable[[list[Row]], object]
ROW = struct.Struct("<5q")
ID, POSITION, DIGEST, TIME, ACKNOWLEDGED_BEFORE = range(5)
KIND_SHIFT, CLIENT_SHIFT = 40, 48
SERVICE_CLIENT, C_CLIENT = 900, 401
STREAM, OUTCOMES, C_OUTCOMES = "stream", "0.outcomes", "c-gateway.offers"


class Doctoring(NamedTuple):
    what: str
    violation: str
    file: str
    edit: Edit

    def apply(self, original: Path, copy: Path) -> None:
        shutil.copytree(original, copy)
        rows = [list(row) for row in ROW.iter_unpack((copy / self.file).read_bytes())]
        self.edit(rows)
        (copy / self.file).write_bytes(b"".join(ROW.pack(*row) for row in rows))


def matching(rows: list[Row], kind: Kind, client: int = 1) -> list[Row]:
    return [row for row in rows if row[ID] >> KIND_SHIFT & 0x7F == kind and row[ID] >> CLIENT_SHIFT == client]


def add(kind: Kind, column: int, amount: int, client: int = 1) -> Edit:
    """This and the following edits change the client's last row of that kind."""

    def edit(rows: list[Row]) -> None:
        matching(rows, kind, client)[-1][column] += amount

    return edit


def relabel(kind: Kind, new_kind: Kind, client: int = 1) -> Edit:
    return add(kind, ID, (new_kind - kind) << KIND_SHIFT, client)


def remove(kind: Kind, client: int = 1) -> Edit:
    return lambda rows: rows.remove(matching(rows, kind, client)[-1])


def repeat_a_message(rows: list[Row]) -> None:
    first = matching(rows, Kind.MESSAGE)[0]
    rows.append([first[ID], rows[-1][POSITION] + 8, first[DIGEST], rows[-1][TIME], -1])


def swap_two_numbers(rows: list[Row]) -> None:
    one, other = matching(rows, Kind.MESSAGE)[-2:]
    one[ID], other[ID] = other[ID], one[ID]


def cut_after_last_message(rows: list[Row]) -> None:
    del rows[rows.index(matching(rows, Kind.MESSAGE)[-1]) + 1 :]


def change_a_hash(blocks: list[Row]) -> None:
    blocks[-1][DIGEST] ^= 1


def drop_a_block(blocks: list[Row]) -> None:
    blocks.pop()


DOCTORINGS = [
    Doctoring("loses a message", "acknowledged is lost", STREAM, remove(Kind.MESSAGE)),
    Doctoring("moves an acknowledgment", "acknowledged is moved", OUTCOMES, add(Kind.SEQUENCED, POSITION, 8)),
    Doctoring("moves a duplicate", "acknowledged is moved", OUTCOMES, add(Kind.DUPLICATE, POSITION, 8)),
    Doctoring("changes a message", "acknowledged is changed", STREAM, add(Kind.MESSAGE, DIGEST, 1)),
    Doctoring("lowers a position", "position goes back", STREAM, add(Kind.MESSAGE, POSITION, -(10**6))),
    Doctoring("turns time back", "time goes back", STREAM, add(Kind.MESSAGE, TIME, -(10**10))),
    Doctoring("changes a delivery", "reader differs", "live.blocks", change_a_hash),
    Doctoring("changes a filtered delivery", "reader differs", "limited-key.blocks", change_a_hash),
    Doctoring("skips deliveries", "reader differs", "live.blocks", lambda blocks: blocks.pop(1)),
    Doctoring("skips the first deliveries", "reader differs", "replay-1.blocks", lambda blocks: blocks.pop(0)),
    Doctoring("repeats deliveries", "reader differs", "live.blocks", lambda blocks: blocks.append(blocks[-1])),
    Doctoring("reorders deliveries", "reader differs", "live.blocks", lambda blocks: blocks.insert(1, blocks.pop(2))),
    Doctoring("moves an event", "reader differs", STREAM, add(Kind.OPENED, POSITION, 1)),
    Doctoring("cuts a replay short", "reader stops short", "replay-1.blocks", drop_a_block),
    Doctoring("silences a gateway", "message of no open gateway", STREAM, relabel(Kind.OPENED, Kind.SILENT)),
    Doctoring("drops the last events", "no event after last message", STREAM, cut_after_last_message),
    Doctoring("repeats a message", "number out of turn", STREAM, repeat_a_message),
    Doctoring("swaps two numbers", "number out of turn", STREAM, swap_two_numbers),
    Doctoring("calls a retry new", "retry is called new", OUTCOMES, relabel(Kind.DUPLICATE, Kind.SEQUENCED)),
    Doctoring("calls a first copy old", "new is called duplicate", OUTCOMES, relabel(Kind.SEQUENCED, Kind.DUPLICATE)),
    Doctoring("makes up a conflict", "conflict with nothing", OUTCOMES, add(Kind.CONFLICT, ID, 10**8)),
    Doctoring("overtakes", "overtakes an acknowledgment", OUTCOMES, add(Kind.SEQUENCED, ACKNOWLEDGED_BEFORE, 10**9)),
    Doctoring("tells too low a last number", "wrong last number", OUTCOMES, add(Kind.OPENED, ID, -1000)),
    Doctoring("tells too high a last number", "wrong last number", OUTCOMES, add(Kind.OPENED, ID, 1000)),
    Doctoring("changes an output", "wrong output", STREAM, add(Kind.MESSAGE, DIGEST, 1, SERVICE_CLIENT)),
    Doctoring("loses an output", "missing output", STREAM, remove(Kind.MESSAGE, SERVICE_CLIENT)),
    Doctoring("gives no answer", "no outcome", OUTCOMES, relabel(Kind.SEQUENCED, Kind.UNANSWERED)),
    Doctoring("answers 9 s late", "late outcome", OUTCOMES, add(Kind.SEQUENCED, TIME, 9000)),
    Doctoring("refuses what got in", "refused is present", OUTCOMES, relabel(Kind.SEQUENCED, Kind.REFUSED)),
    Doctoring("forgets an offer", "never sent", OUTCOMES, remove(Kind.SEQUENCED)),
    Doctoring("moves one in C", "acknowledged is moved", C_OUTCOMES, add(Kind.SEQUENCED, POSITION, 8, C_CLIENT)),
    Doctoring("refuses one in C", "refused is present", C_OUTCOMES, relabel(Kind.SEQUENCED, Kind.REFUSED, C_CLIENT)),
    *(
        Doctoring(f"{what} of {name}", violation, f"{name}.blocks", edit)
        for name in ("leave", "key-set", "outputs", "soup", "mold", "c-reader")
        for what, violation, edit in [
            ("changes a delivery", "reader differs", change_a_hash),
            ("drops the last deliveries", "reader stops short", drop_a_block),
        ]
    ),
]
