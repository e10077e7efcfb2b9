# wrong-632: messages that had expired by hand came back after another loss

**Found by** running a suspicion of an independent check, in the simulator.

**How it showed.** After an accepted loss, and before `claim-store`, an operator expired the first segments, and readers were told so. The site was lost again. Replays then began with those messages, and nothing ever deleted them.

**Cause.** A history may not delete inherited objects until the hand-over, and the order was kept only on the disks.

**Fix.** Such a history also writes the order to the store, signed, under its own ID. Its descendants carry it out (`StoredOrder`). A drill's order binds no other history.

**Not changed.** A history that is lost before it has uploaded anything of its stream, which takes up to 20 s, has no descendants, so its order goes with it. The test's first form showed that, and now seals first.
A backup holds no orders, as it is the only way to undo a mistaken one. Objects that a store refuses to delete are served before a restore as after it, and the order then lapses.

**Cost.** One more small object, which the last release ignores. A node reads it in the background, so a replay that starts in a new history's first moments may still get those messages.

**Test.** `ManualExpiryTest.whatExpiredBeforeTheHandOverStaysExpiredAfterAnotherLoss`.
