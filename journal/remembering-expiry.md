# Remembering what has expired

**Problem.** What grows too old before its upload leaves a gap in the cold tier. A reader there must be told "expired", but a
reader of an object that the store has lost must not be. The node told the two apart by the age of what follows the gap.
Two of 100,000 simulator seeds left a reader waiting for ever. We had guessed at clocks that were ahead; a trace showed that
a majority's had gone *back*, by 10 and 33 s, after the gap was made. So a past decision was being derived from the present time.

**Options.**

| | result |
|---|---|
| Judge by the stream's newest timestamp. | Not built: the clocks that were ahead need not include the leader's. |
| Leave a marker in the store. | Not built: gaps are made exactly when the store is down. |
| Record how far the stream has expired, spread that between nodes, and act on it everywhere: delete, skip uploads, tell readers (188efc9). | Shorter than what it replaced, and it fixed both seeds. **It could destroy the archive.** |
| **The same record, used only to explain a gap that a reader has run into.** | Chosen. |

**Why the third failed.** An independent reader ran one follower for a second with a mistyped `retention`: the store went
from 200 segments to 13. With all clocks 31 days ahead for half a second, it went to 4 *after* they were right again, and
no operator could have stopped it, since the peers would teach the value back. The simulator had passed nearly 100,000
seeds of that code, because it gives all nodes one setting and lets anything expire in a run whose clocks jump.
A fact that only grows and that any one node can assert is fit to explain a loss, and never to cause one.

**The choice in full.** Deletion again needs a majority to find the data too old *now*. That reading also showed an older hole:
clocks were outvoted but settings were not. So each node now reports its clock less its retention, and the majority of those
decides. The record has a file of its own, `expired`; the third option had changed the layout of `start`, which every existing folder
would have read as damage. The store's copy is deleted only once the record is on disk.

`ExpiryScenarioTest` holds the clocks that go back, the wrong setting and the brief jump.

**`verify` does not take the record's word either.** If it passed every gap below the record, one node's mistyped `retention` would
hide any later loss there from the only check that the store gets. So a gap is still a finding, which names the record and the
`--from` that goes on past it.

**Timestamps had the same hole.** Age was judged by a majority, but counted from the leader's stamp. A second reading put a leader 31 days behind, and
messages seconds old were deleted. A leader now stamps no earlier than a majority's clocks less a second. No other design was tried, and the
cost, one volatile read a batch, was not measured apart.
