# wrong-38: a reader was told "missing" of what a slow node kept

**Found by** reading, and then shown in the simulator.

**How it showed.** Only one node kept the start of the stream. A reader got "no node within reach has it" if that node took over a second for each answer, or if the reader itself paused for 3 s just after it had started.

**Cause.** A node counts as silent until its first offer, which takes three round trips. The 3 s ran on meanwhile, and also while the reader asked nobody anything.

**Fix.** Only time in which the reader polls counts, and it waits for 12 s while any source has begun to answer. That is bounded, as a node may greet a reader for ever without letting it in.

**Tests.** `MissingOrExpiredTest.whatOnlyANodeThatIsSlowToAnswerKeepsIsNotMissing` and `readersOwnPauseDoesNotCountAsANodesSilence`.

**Cost.** The error can come later. A node that says nothing for 3 s is still out of reach, as nothing tells it from one that is dead.
