# wrong-505: `sub --stream` read a history that was given up

**Found by** an independent check of [wrong-241](wrong-241-a-lone-old-folder-served-a-new-reader.md)'s fix.

**How it showed.** With no leader, an admin who named the stream got lost messages from an old folder, though a node of the new history answered too.

**Cause.** A reader that knew its stream's ID counted as settled, but a loss keeps that ID.

**Fix.** An admin's subscriber chooses on the same terms with or without the ID, until it has begun to read.

**Test.** `StreamIdTest.newSubscriberThatNamesItsStreamTakesNoHistoryThatWasGivenUp`.

**Cost.** Only `--node` reads from a node that was restarted alone.
