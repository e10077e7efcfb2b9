# hang-404: a handler that threw also withheld the outputs of earlier inputs

**Found by** an independent check.

**How it showed.** Acknowledged inputs just before the fatal one had no outputs, after any number of restarts.

**Cause.** The exception left the poll, and ended the copy before it had offered that poll's outputs.

**Fix.** `InputDispatcher` keeps the exception, and drops that input's outputs. The copy alerts, takes no further input or snapshot, and throws once its earlier outputs are in the stream.

**Test.** `ServiceLimitsTest.inputsBeforeOneOnWhichAHandlerThrowsHaveTheirOutputsAndThatOneHasNone`.

**Cost.** If the outputs' cluster is down, `join` throws only once it is back.
