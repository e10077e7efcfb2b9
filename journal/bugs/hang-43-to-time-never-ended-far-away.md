# hang-43: `sub --to TIME` never ended for a distant client on a quiet stream

**Found by** an independent check of 3303f0c2.

**How it showed.** With a round trip of 250 ms, it printed its messages and then waited for ever, with no error.

**Cause.** The fix of [wrong-9](wrong-9-to-time-ended-early.md) asked the leader with a new survey each time, and dropped that after 200 ms.

**Fix.** One survey is kept for the whole command, and each look reads the answers to the earlier ones. The other commands keep theirs for seconds.

**Test.** `VerbsIT.subStopsAtATimeOnAQuietStreamThoughTheLeaderIsFarAway`.

**Nearby.** A further independent check kept the stream moving with fences alone. The leader was asked only while the position stood still, and now is whenever no message comes (`VerbsIT.subStopsAtATimeThoughFencesKeepTheStreamMoving`).

**Cost.** On a quiet stream the command ends about 0.2 s later.
