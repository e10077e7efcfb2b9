# hang-25: a moment without file descriptors ended a subscription

**Found by** an independent check of the first fixes.

**How it showed.** A subscriber left shared memory while its process could open nothing, and threw a `NullPointerException` at every poll from then on.

**Cause.** It gave up one source before it had the next, and no code expected it to have none.

**Fix.** A subscriber without a source looks for one at each poll. Shared memory that cannot be opened counts as absent. A socket that cannot be opened is a `KestrelException` that names the cause, and the next poll tries again.

**Test.** `CurrentSourceTest.subscriberThatIsShortOfDescriptorsSaysSoAndThenGoesOn`.

**Cost.** None.
