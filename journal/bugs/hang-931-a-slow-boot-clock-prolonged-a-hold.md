# hang-931: a slow boot clock prolonged the wait for a step of the clocks

**Found by** the random simulator, on seeds 9413570 and 9413999: a requested time was not written in 125 s.

**A wrong guess.** Both runs had many jumps of the wall clocks, so we expected that the [two minutes' wait](../stepped-clocks.md) began again and again. Printing the leader's offsets showed one unbroken wait, in which the believed time lost 0.1 s every 1.25 s.

**Cause.** The leader's boot clock ran 8% slow, which a quarter of the runs allow, and the wait was measured by it. Two minutes took 130 s.

**Fix.** The wait goes by the monotonic clock, like every other timeout, and the boot clock only says what the time would be without the step. Both seeds hold.
On Linux the two clocks tick together, so on a real host this changes only that a sleep no longer counts as part of the wait. A crystal that is slow by 8% would still make it 130 s.

**Test.** `SteppedClocksTest.leadersSlowBootClockDoesNotProlongTheWaitForAStep`.
