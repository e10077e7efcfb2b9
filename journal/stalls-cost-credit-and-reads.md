# One noisy interval cost a publisher its credit, and a catch-up its reads

**Found by** running `BusyDiskScenarioTest` under other seeds, on 9013643 and since.

| how it showed | cause | fix | seeds that failed |
|---|---|---|---|
| As a catch-up began, a publisher's latency rose to 150 ms for half a second. | Its credit was cut to 3 KB, from the rate of one interval in which the disk had stalled, and grew back by a sixteenth at a time. | A cut is by half at most. | 9 of 40 before, and none of 40 |
| A copy ran at just under twice the stream's rate, on a disk with room for more. | The slightest excess in one sample of four writes cost the read window a quarter, so it stayed well below its target. | The least cut is a tenth. | 5 of 80 before, and none of 60 |

**Test.** `withoutPriorityTheStreamKeepsItsRateAndTheCopyEndsWhenTheLoadEases` and `returningNodeCopiesAtTwiceTheLiveRateAndPublishersHardlyNotice`, unchanged.

**Cost.** A runaway's credit takes a few more intervals to fall.
