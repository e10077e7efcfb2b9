# loss-201: a rehearsed restore led its clients to the real cluster

**Found** by an independent check of 2467017b.

**How it showed.** With a cluster file that named only spare hosts, `expire` deleted 640 real messages, and a test order entered the real stream and fenced the real gateway.

**Cause.** A restored log has the real addresses of added members. The drill's nodes passed that list to clients, and kept it after their loss. They also believed the real nodes' accounts of their archives.

**Fix.**

- A node whose disk is not intact, or that has `--accept-loss`, tells clients of no list until it has had a leader. No node passes on a list from before its history, and no subscriber takes one from the stream.
- The first list of a new history leaves out the standbys that were absent. An absent voter whose address is only in the log holds the loss up.
- A node with `--accept-loss` stops if a node under `added` in its file answers with other founders.
- An account counts only from a node that has greeted with the same founders.

[The decision](../one-identity.md) has what was rejected, and what is left.

**Test.** `DrillBesideClusterTest`: the three tests from `drillTellsItsClientsOfNoRealMemberBeforeOrAfterItsLoss` on.

**Cost.** An absent standby must be added again. While no node has an intact disk, `status` shows only the members in its cluster file.
