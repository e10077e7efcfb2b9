# hang-26: another host's clock looked like a queue

**Found by** the simulator: seed 700047685 at 9013643, in which a replay stalled on an idle cluster.

**How it showed.** A follower's link stayed at its lowest rate for 3 to 6 s after the node had moved to another host.

**Cause.** The one-way delay of its reports includes the offset between two clocks. The leader started that afresh only after a step of 250 ms, and the new host's clock differed by 247 ms.

**Fix.** The leader starts afresh with each incarnation of a follower, and takes no time from a report of an earlier one.

**Test.** `IdleLinkTest.followerThatComesBackWithAnotherClockSeesNoQueue`.

**Cost.** None.
