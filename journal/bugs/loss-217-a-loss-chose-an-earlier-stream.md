# loss-217: an accepted loss preferred an earlier stream's longer backup

**Found** by an independent check of 2467017b.

**How it showed.** One node had the present stream, one a backup from before a `format`, and an empty one had the flag. The cluster went on with the earlier stream.

**Cause.** Nodes of different streams look absent to each other. The empty node heard both, and announcements name no stream.

**Fix.** The survey of [loss-211](loss-211-a-loss-did-not-wait-for-added-members.md) shows each node's stream. No loss is accepted while there are two.

**Test.** `StreamIdTest.lossIsNotAcceptedBetweenFoldersOfTwoStreams`.

**Cost.** The operator must put one stream's folders aside.
