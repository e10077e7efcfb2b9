# wrong-563: a service's copy whose twin opened during an accepted loss carried on

**Found by** an independent check.

**How it showed.** A copy was promoted while the cluster was down. After the loss it went on, where every publishing copy must stop.

**Cause.** Only the twin noticed a loss, by the history in which it had opened.

**Fix.** `LossWatch` also compares the history of each of the copy's subscribers with the one in which it began to read.

**Test.** `ServiceLimitsTest.copyThatHasNothingToPublishStopsAtAnAcceptedLoss`.

**Cost.** A copy that has compared across a loss stops when it is promoted.
