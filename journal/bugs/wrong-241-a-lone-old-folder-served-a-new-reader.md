# wrong-241: one node on an old folder gave a new reader a stream that was given up

**Found by** an independent check.

**How it showed.** After a `format`, one host came back with its old folder and could not reach its peers. While those were paused, `sub --from start` with an admin key printed the earlier stream.

**Cause.** A reader with no stream ID took that of any node, once the others had been silent for 100 ms.

**Fix.** A node marks its offers as *unconfirmed* until it has had a leader, or has heard a majority in its own stream and history. A reader takes its stream or history from such a node only if it has named no other source, or another source serves the same stream and history.
The first fix lacked that last clause, and a random simulation showed a reader that waited for good, as only the unconfirmed node kept the start.
Asking for a majority at the time of reading would be simpler, but an operator [must be able to read from the last node of three](other-295-no-reading-without-a-majority-after-a-loss.md).

**Test.** `StreamIdTest.newSubscriberTakesNothingFromAnOldFolderThatHasMetNoPeerUnlessItNamesOnlyThatNode`, and `UnequalDisksTest.operatorStartsOnTheOnlyNode...`.

**Cost.** Reading from a node that was restarted alone takes `--node N`. A node that is left running, and cut off, while the others are formatted looks just like that last node, and still serves an admin. Readers of 0.2.0 ignore the mark.
