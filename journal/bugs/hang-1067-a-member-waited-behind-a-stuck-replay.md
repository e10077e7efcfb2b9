# hang-1067: a member waited without end behind a neighbour's replay

**Found by** an independent check, on real processes.

**How it showed.** A member whose messages were on the disks waited for a replay from the cold store, which then went out of reach. It read nothing in 30 s.

**Cause.** Whether a replay was worth waiting for was asked once, when the readers merged. The wait had no deadline.

**Fix.** A waiting member is told, and goes to another reader, when that replay loses its source or after 5 s. [The design](../members-and-their-deadlines.md) has the options.

**Test.** `GroupWaitTest.memberThatWaitsForAReplayGoesOnAloneIfThatIsStuckOrSlow`. It failed before the fix.
