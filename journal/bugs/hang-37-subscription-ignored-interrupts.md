# hang-37: a thread that waited in a Subscription could not be interrupted

**Found by** an independent check, by reading.

**How it showed.** `next` went on waiting after an interrupt, so an executor could not stop a loop over a quiet stream. A virtual thread also spun, as it could no longer park.

**Cause.** The wait never looked at the thread's status.

**Fix.** It throws `KestrelException` instead of waiting. The status stays set, and the subscription can be used again.

**Test.** `BehindByAgeIT.anInterruptEndsASubscriptionsWait`.

**Cost.** None.
