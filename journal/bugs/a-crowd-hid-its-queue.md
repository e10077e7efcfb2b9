# A crowd of replays hid the queue that it made

**Found by** `CrowdTest`, when an unrelated change shifted the simulator's random draws. The queue of its slow link overflowed on 8 of 50 seeds.

**Cause.** Only one reader is believed when it shows a queue. Among 60 it has no turn in most rounds, and such a round counted as one without a queue. So the
rate went on growing between the two rounds that a cut takes.

**Fix.** In the round after that reader has shown a queue, the least delay of any reader counts.

**Test.** `CrowdTest.replaysOfACrowdNeverFillTheQueueThatAcknowledgmentsWaitIn`, unchanged. On the same seeds the queue still overflows on 3, by some 10 datagrams where it was about 80.

**Cost.** None known.
