# wrong-6: a fenced twin was let in again

**Found by** an independent check of 9013643.

**How it showed.** A single publisher fenced a twin. When any later twin opened, the old one's stale messages got in, and the new one's were refused as conflicts.

**Cause.** All twins of all time had the token 1: the ABA problem.

**Fix.** A twin's token is the generation of its own fence. Twins hold an ID under the token of the first of them, and a lower one is fenced. The token 1 in an older log is the lowest of all, so new twins join it.

**Test.** `FencingTest.fencedTwinStaysSoWhenAnotherTwinOpens`.

**Cost.** The wire format changed. Twins that open one ID at the same moment take turns, a round trip each.
