# Log state in tagged sections

**The problem.** `Ledger` had 549 lines for three kinds of state. A checkpoint was untagged offsets, and two releases had each added a trailer that a reader
recognised by the bytes left over. An unknown frame was skipped, so a node that did not know a change of members would have gone on with the old ones.

**What was built.** Each kind of state is a `LogState`, with apply, undo and one section. `Format1` is the only class that knows the old layouts.
Its test reads segments that the released builds wrote.

| question | options | chosen |
|---|---|---|
| How is an unknown thing named? | A number, or a name in the bytes | Sections have four letters, as PNG's chunks do, so any reader can print the name. A frame has no room for one; the allotted types have names in the code. |
| How is it marked optional? | A flags word, or a bit of the tag | A bit: lower case, or a type from 128. It costs no bytes. |
| Should a subscriber skip what only nodes need? | A third class of record | No. Raising the cluster's version is to list the clients that it shuts out, so two classes are enough. |
| Where does a topic go? | A wider header (8 bytes, 6% of every order); spare bits of the length (16 topics); its own frame type | Its own type, so a message without a topic is unchanged. |
| Where is the check? | In `Chain`, which walks every frame anyway; or in those who act on frames | The latter. `Chain`'s one verdict is "broken", which its callers take for damage, and a scrub may well copy what it cannot read. |

## Room

A checkpoint must fit in a stride, and format 1 could fill one to the last byte: a client took 28 bytes, or 36 while it had no message. Headers and new sections
needed room even in such a table. Varints were rejected, as the limit has to hold for the worst case.

The key that opened a client matters only while its last number is 0, so it now stands in that number's place, and a line is always 24 bytes. By itself that
deletes the count of freeable clients, which every message updated, and the rule that a crowded table notes no key. The default geometry still has 32,768 clients,
and 16 KiB for other sections. With 1 MiB segments a new table holds 7,896 clients, where it held 8,042. A fuller old table stays whole, and only its last clients' opening times are left out.

Opening times were 31 bits of 268 ms. They are now floats that count back from the latest, so recent ones, which are the only ones that matter, are nearly exact.

**A wrong guess.** The unit tests passed at once, and then every simulator seed failed: its checker reads checkpoints by the format's description, not by the product's code.

**Tests.** `Format1Test`, `LaterFormatTest`, `UnknownRecordTest`, `CursorTest`, `AuditTest`, `LedgerTest`.
