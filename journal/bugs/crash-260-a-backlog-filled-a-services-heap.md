# crash-260: a backlog with large outputs filled a service's heap

**Found by** an independent check.

**How it showed.** 8,000 small inputs waited, each with an answer of 16,000 bytes. The copy ran out of memory at most starts.

**Cause.** The limit of 4 MiB was tested between polls, and one poll delivers thousands of inputs.

**Fix.** `InputDispatcher` tests it after each input, and breaks the poll off with an exception that it allocates once. A subscriber goes on with the input after.

**Test.** `ServiceLimitsTest.copyWithABacklogTakesNoInputWhileFourMebibytesOfOutputsWait`.

**Cost.** One comparison for each input; not measured.
