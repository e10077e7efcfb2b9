# wrong-236: a replay from the start skipped what a peer had just uploaded, or a standby kept

**Found by** an independent check.

**How it showed.** `sub --from start` exited 0 without over half of the messages, on a node that had run with `expire_by_size`.

**Cause.** Two causes. A segment that moved from a peer's disk to the store was seen in neither until the next listing. And voters never asked standbys what they keep.

**Fix.** A node does not say what has expired while its listing is older than a peer's move, and lists again at once. Nodes ask the standbys too, and use their answers only for what is kept. The leader looks for an old retry on them as well.

**Test.** `IndependentStoresTest.nodeThatHadLetGoBySizeCallsNothingExpiredThatItsPeersHaveJustUploaded` and `UnequalDisksTest.streamStartsWithWhatOnlyAStandbyKeeps`.

**Cost.** A few more datagrams a second to each standby. A reader that is tied to a voter which keeps less than a standby now gets an error from the start.
