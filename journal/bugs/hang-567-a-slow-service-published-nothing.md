# hang-567: a service with a slow handler published nothing after a burst

**Found by** an independent check.

**How it showed.** At 15 ms an input, it handled 3,329 inputs and published no output.

**Cause.** A poll took a whole batch of inputs, and the twin was polled too seldom to keep or get a session.

**Fix.** A poll takes no further input after 20 ms.

**Test.** `ServiceIT.slowServicePublishesWhileItWorksThroughABatch`.

**Cost.** One look at the host's coarse clock for each input; not measured.
