# wrong-960: a copy published the output of a lost input

**Found by** reading the change that gave a copy's twin a thread of its own. A comment there said that once the twin is open, the copy's readers can tell of a loss. Nothing made that so.

**Cause.** A twin that opens after an accepted loss is never told of it, so the copy relied on its subscribers. They learn the new history from a feed, the twin learns it from the leader, and the twin can be first.
A copy that had handled a lost input, and whose twin had not been open before the loss, then published that input's output in the new history. Every copy that starts later stops at that output.

**A wrong guess** was that the second thread had opened this window. The test fails on fed69beb too, which has one thread.

| option | verdict |
|---|---|
| Wait a while after the twin opens | No time is long enough for a reader that is cut off. |
| Stop the copy at once if the twin's history is the later | It would be a second rule for stopping, which must leave out a reader that has no place yet. |
| **The twin gets nothing while a reader of its cluster knows only an earlier history** | Chosen. When the reader hears of the loss, the old rule stops the copy. |

**Test.** `TwinAfterLossTest.twinThatOpensAfterALossDuringAHandlerSendsNoOutputOfTheLostInput`.

**What is left.** If the outputs go to another cluster, that one knows nothing of the inputs' loss. The manual covers that under [outputs of lost inputs](../../docs/internals/recovery-cases.md#outputs-of-lost-inputs).
