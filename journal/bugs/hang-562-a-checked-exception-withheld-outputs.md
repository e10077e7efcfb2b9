# hang-562: a checked exception from a handler withheld the outputs of earlier inputs

**Found by** an independent check.

**How it showed.** A handler threw an `IOException`, as one in Kotlin can. The earlier inputs of that poll got no outputs, at any restart.

**Cause.** `InputDispatcher` caught only unchecked exceptions.

**Fix.** It catches them all.

**Test.** `ServiceLimitsTest.inputsBeforeOneOnWhichAHandlerThrowsHaveTheirOutputsAndThatOneHasNone`.

**Cost.** None.
