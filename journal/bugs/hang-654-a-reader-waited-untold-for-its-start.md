# hang-654: a reader waited untold for a member that was down

**Found by** an independent check, from reading. It came with the fix of [wrong-237](wrong-237-a-pause-made-the-stream-missing.md).

**How it showed.** In the simulator, the only node that kept a polling subscriber's starting place was paused, and the handler heard nothing. Nor did it if no node had ever answered. `subscribe` and `sub` gave up in time, but blamed the nodes that did answer.

**Cause.** `SourceWatch` ran only once the place was found, and was content with any current source.

**Fix.** It runs from the first poll, and a source counts only if it can supply the place. The reason says that the nodes which answer cannot.

**Test.** `UnequalDisksTest.readerThatWaitsForTheOnlyNodeThatKeepsItsPlaceIsToldWhy` and `UnservedReaderTest.readerAndRelayThatNoNodeHasEverAnsweredSaySo`.

**Cost.** `onSourceLost` can come before the subscriber has a position.
