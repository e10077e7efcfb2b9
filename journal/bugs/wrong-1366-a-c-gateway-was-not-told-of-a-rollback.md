# wrong-1366: a C gateway whose messages had been rolled back was told only that it was fenced

**Found by** [an independent check](../check-of-the-publishing-fixes.md), which ran the cases of a deleted unit test on real processes. No release has it.

**How it showed.** Every node was rolled back, which lost two acknowledged messages of a C gateway and of a C twin. A standby opened their IDs a few times, and added nothing. At their next relay both ended as `FENCED`. Release 0.3.0 ends them as `LOST`.

**Cause.** The relay used to ask for the client's last number before it judged a resume. [Its replacement](../a-resume-has-an-identity.md) saw a rollback only if the generation had not passed the saved one, and later openings hide that.

**Fix.** A program's own resume that finds itself overtaken asks for the last number before it ends.

**Test.** `RollbackBesideGatewayTest.programThatResumesAtARelayLearnsOfItsLossThoughOthersHaveOpenedSince`.

**Cost.** One or two more round trips for a resume that has been overtaken, or whose answer was lost.

**Left.** By reading, a successor's `Kestrel.resume` is told `FENCED` in the same case, as in 0.3.0.
