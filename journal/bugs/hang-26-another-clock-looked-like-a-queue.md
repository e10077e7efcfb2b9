# hang-26: another host's clock looked like a queue

**Found by** the simulator: seed 700047685 at 9013643 and seed 910002438 at 20dc3a8, in which a replay stalled on an idle cluster.

**How it showed.** A follower's link stayed at its lowest rate for 3 to 6 s after the node had moved to another host, or its host had restarted.

**Cause.** The one-way delay of its reports includes the offset between two clocks. The leader started that afresh only after a step of 250 ms, and the new host's clock differed by 247 ms in the first seed, and by 72 ms in the second. That the link then stayed slow was [hang-4](hang-4-the-link-starved-readers.md).

**Fix.** The leader starts afresh with each incarnation of a follower, and takes no time from a report of an earlier one.

**Test.** `IdleLinkTest.followerThatComesBackWithAnotherClockSeesNoQueue`.

**Cost.** None.
