# hang-501: a relay kept the members that restored snapshots never had

**Found by** the fix of [hang-427](hang-427-a-relay-kept-old-members.md), which left it.

**How it showed.** The founders went on from snapshots that predated a change of members. A running relay still took one of them for removed.

**Cause.** The relay dropped its copy of the stream, but not the list, whose version was the higher.

**Fix.** It forgets both.

**Test.** `TakeOverTest.relayForgetsTheMembersThatRestoredSnapshotsNeverHad`.

**Cost.** None. It takes a source that is in both lists. We did not keep removed founders as sources, as a drill on those spare hosts could then draw real readers away.
