# Starting at the newest version, and leaving version 7

## The problem

A new cluster started at version 7, so that programs of 0.2.0 could use it. Encryption and the records of expiry need version 9, and would
have been off in every new cluster until its operator raised it. The build also carried code for programs of version 7, one release
further back than a rolling upgrade promises.

## Where a new cluster's version is stated

| option | why not |
|---|---|
| Let `format` write it into the folder | Founders may be formatted by different releases, and the log would not say it. |
| The first leader appends a raise | It needs a confirmed leader and a round of reports, so the first messages would be sequenced at version 7. |
| **The first checkpoint states it** | Chosen. It costs one section and no round trip. The previous release reads that section already. |

A founding is a unanimous election, so the leader has greeted every founder, and states the newest version that all speak.
The first checkpoint can be replaced until it is committed, so `LoggedVersion` treats it as a record at position 0, which a truncation undoes.

## Beside a cluster that is still at 7

Such a cluster may have relays and clients of version 7, which a new node would turn away. But folders that were never raised must still open.
So the folder's own version cannot decide; the running peers do. Before it opens its folder, a node asks them. It exits if one of an earlier
release is in good standing, and none has been upgraded or is at version 8. A recovering peer does not count, as it reports 7 until it has
copied the raise. The first upgraded or raised peer ends the question, so only a start of the whole cluster waits, for 0.7 s.

Deciding later, from the leader's heartbeats, would cost no wait. By then the node has written to its folder, and it cannot promise a way back.

## What the larger checkpoint uncovered

The new section moved every position by a few bytes, and `noObjectOfABackupCanBeLostOrDamagedUnnoticed` failed. It flips the middle bit of each
object, and in the last piece of the unfinished segment it now hit a bit that nothing checked. A backup's pieces were signed, but no reader had
the key; the manifest's head covers only the decoded stream. The restore was right, and the damage unnoticed. Whole segments have had a checksum
of their compressed bytes for this reason. A backup's piece now carries a plain digest where the unread signature was, and a new test flips a bit in every byte.
