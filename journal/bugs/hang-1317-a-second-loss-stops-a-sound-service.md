# hang-1317: after a second accepted loss, no copy of a service can replay past the outputs that it kept at the first

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** Rare. The inputs' cluster accepts a loss, three outputs outlive their inputs, and the service goes on with `keepOutputsOfLostInputs`, as the manual says. Later it accepts another loss, which takes no input.
A copy that has no snapshot, or one from before the first loss, then throws `DivergenceException` and blames the service's determinism, whether it is given the first history, the second or both. If no later snapshot survives, the service cannot be started again.

**How it showed.** 2 of 2. In the control there is no second loss, and the fresh copy replays and answers.

**Cause,** with the lines of 2acda214. `OutputMatcher.requireAcceptedLoss` (lines 92 to 97) knows only the latest history's start. At the first loss's outputs, the copy's own next input is before that start, so line 93 throws. The builder also keeps only one number (ServiceRunner.java:95).

**The fix that the check proposes.** Judge an output by the history's jumps: its input is lost if `History.offsetOf` says so, and the loss is `jumpAfter` it. Keep a set of accepted histories. A later loss can remove a jump (`History.then`), so accept the jump that has replaced it.

**Test.** [Its case](../../verification/known-issues/bugs/second-loss-stops-a-sound-service.py) is expected to fail.
