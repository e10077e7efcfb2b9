# Two simulator seeds that failed at 9013643

Two of 100,000 new seeds made no progress. A seed changes its meaning with the code, so both were traced at that commit.

**700020286: a node stayed recovering on an idle cluster.** It had been given an older copy of its file `start`. By that, the segments which it had since recycled still filled its budget, so it took no
more of the log until a timer let it, 3 s later. A flipped bit in its memory then stopped it, and the second wait passed the limit. The timer and that way of counting room went with the fixes for
crash-1 and crash-2. `OffloadScenarioTest.nodeWithAnOlderRecordOfItsStartHasRoomToCatchUpAtOnce` fails at 9013643, and holds it.

**700047685: a replay on an idle cluster got 128 KB/s.** Its node had moved to a host whose monotonic clock differed by 247 ms. The leader kept the least delay that it had seen from the old host, as only
a step of over 250 ms made it start again, so it reported a queue of 247 ms on an idle link. That is a form of hang-4.
