# Do the instruments bite?

A simulator that passes says nothing until it is seen to fail. Eight bugs were planted in b5c30bc, one at a time, as
edits that were never committed, and each was given `./kestrel sim --seeds 1000 --threads 8`. Without a bug, the same
1,000 seeds pass. A full run took 2 to 14 s.

| bug | the edit | first seed | seeds in 1,000 | what caught it |
|---|---|--:|--:|---|
| acknowledge before the sync | `DiskWriter` sets `durable` after the write | 1 | 912 | an acknowledged position is not synced on a majority |
| count an earlier epoch's report | `Core` hands stale reports to the leader | 72 | 6 | no progress: a node never regains standing |
| count a report from a log that is not known to match | `Follower` reports `durable` while still matching | 28 | 55 | a delivered position is not synced on a majority |
| commit before this epoch's marker | `Quorum` drops the marker test | 45 | 17 | a confirmed leader's commit is below an earlier acknowledgment |
| deliver past the commit position | `Replica` publishes its end | 1 | 981 | a delivered position is not synced on a majority |
| do not rewind the client table | `Replica` skips `Ledger.undo` | 23 | 173 | the node's own invariant: a message out of its client's order |
| let a wiped node vote | `Election` marks every vote as in good standing | 1 | 1,000 | the wire tap: a recovering node sent a vote that counts |
| do not persist a vote | `Core` saves the epoch without the vote | 77 | 3 | the wire tap: two votes in one epoch |

**What this showed besides.**
- The stale report was caught for the wrong reason. It carries another leader's clock, which then made the leader ignore
  the node's next life, so progress failed before any data was lost. For it to lose data, one node must lead twice with
  a shorter log the second time while a report is in flight, and 1,000 seeds never did that. The two rows after it
  plant the same mistake by other routes, and those are caught as wrong answers.
- The two voting bugs are caught by watching datagrams, long before a history would break. Checking only what clients
  see would need a crash, a second candidate and a lost entry to line up.
- Three seeds in a thousand is thin. The short run in `mvn verify` can miss a forgotten vote; the long run cannot.
