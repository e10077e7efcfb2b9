# wrong-1017: a member that another thread closed skipped an event

**Found by** an independent check, on real processes, within the first four members that it closed.

**How it showed.** A member with events missed one, was given later messages, and ended with a bookmark beyond the gap. So its resume never brought that event.

**Cause.** `close` sets a field and then flags the reader. Events and notices went by the field, and messages by the flag, as a delivery must not touch the member. Between the two stores, one path withheld and the other delivered.

**Fix.** Whoever finds a member closed takes it out of its slot at once. So nothing can follow something that was withheld, whichever path comes next.
Making messages read the field too would have cost a cache line for each delivery, which [groups.md](../groups.md) had measured at 7%.

**The same mistake elsewhere.** A bookmark is three words, and another thread that read it just after `close` could mix two entries. The position is now written on both sides of the rest.
That store replaces the one that noted the number of the call, so a delivery has as many as before. `Block.bytes` now also resets the byte order that a neighbour may have set.

**Test.** `GroupHandlersIT.memberThatAnotherThreadClosesHasSkippedNoEvent`. It is a race, so it can pass on the old code, but never fails on a sound one.
