# An independent check of the fixes to what the cluster keeps

It covered the stream's start and `member remove`, deletion in the cold tier, services' snapshots with `backup` and `verify`, and stopping and `status`, at 3ffd01de8.
It read those changes, and then ran the unchanged programs as separate processes on loopback, with 1 MiB segments. The host's load was about 200, so no timing was judged.

## Found

[loss-1355](bugs/loss-1355-a-gap-let-expiry-pass-a-hold.md): with a gap in the cold store, expiry deleted what follows a segment under a legal hold, and called that segment expired.
It showed in both of two runs against a mock bucket, and neither without the gap nor on 0.3.0. It is fixed, and the same case then held. Nobody else has checked that fix.

**A cost that the snapshots' fix had not recorded.** A runner now asks where its inputs start twice for each snapshot, each time with a new client.
That takes about 2.6 MiB of address space and 0.5 MiB of resident memory, which stay until the next collection. With a snapshot every 2 s, a service with a heap of 128 MiB grew by 115 MiB in 40 s and then fell back; on 0.3.0 it grew by 3 MiB in a minute.
Nothing failed, and no full collection was forced. But a service that allocates nothing now has collections. One client that stays open would avoid that.

## What held

| what was run | result |
|---|---|
| Three runs of 150 s under load, with unequal budgets and a standby that keeps everything and is replaced halfway. 43 kills, pauses, stops, reboots and wipes; `terms` of 4 and 16; an `mtu` of 900 and `auto`. | All 30,980 acknowledged messages were at their positions, and a live reader agreed. All 87 replays from the start began with number 1; in the first run that probe was itself faulty. `verify` passed, and each backup began at 0. Removing the sole holder was refused both times. No stop took over 5 s. |
| `member remove` of a dead voter, and of a standby that never ran: with equal budgets, with a cold tier, with that store away, and with a retention of 10 s. | None was refused. |
| After a restore, a folder as the store lost six indexes and one whole segment. An order covered 20 segments, and the leader was killed. | Nothing after the order was deleted. What follows the gap went, and readers were told "expired". |
| Two copies of a service with `terms = 16`, an order to expire, and three backups under load, each after a run that was killed; then the site was lost. | Expired positions were refused. Each backup verified. The service went on with whole outputs from its own folder, and from the backup's. |
| `seal` into a full device, a closed output, and a pipe whose reader left. | It exited 1, 1 and 0. |
| An earlier check's random walk through the runbook, for 11 steps with a replacement, a lost store and an accepted loss. | It held, with 17,351 acknowledgments. |

## The changed tests, by reading

| test or rule | verdict |
|---|---|
| `S3StoreTest`'s mock, `UploadLeaseTest`, and `raiseVersion` in `LoggedExpiryTest` | As strict. No assertion changed. |
| `SnapshotFolderTest`'s two tests of backups, now in `SnapshotBackupTest` | As strict. |
| `ServiceRestoreIT.leaveOnlyLaterSnapshots`, `SnapshotMirrorTest.replaceEverySnapshot` | As strict. They reach the same state by another way. The old one demanded the bug. |
| `ServiceTest.damagedSnapshot...`, `ServiceIT.freshHostStarts...` | As strict on what they are named for, but **both lost their upper bound** on the number of snapshots, which had to change. `SnapshotRetentionTest` bounds the rule, and `SnapshotFolderTest` a folder. A running service's bucket is only shown to be pruned once. |
| The simulator with equal budgets or expiry by age, and the chaos checker | As strict or stricter. |
| The simulator with unequal budgets | Stricter about what is called expired. But these runs replace two fifths of those that expire by size, and three of their rules excuse more than their reasons need. See below. |

- If a larger member is away, no gateway but the probe need finish with a bare majority, even one that retries nothing old. All must still finish once every member is back.
- A larger member that is still faulty need have sealed nothing, even of what every member keeps. Once one has been damaged, any reader may be told that older positions are missing, though it was repaired or another member has them.
- No group is tied to one node. **That changes the workload to avoid an open bug,** "missing" after 6 s and not 3, which has no test. It has since been fixed as [slow-1380](bugs/slow-1380-a-group-learned-twice-what-is-missing.md), and groups are tied again.

## Leads that were not tried

- A lost index of an unexpired segment, whose object is there, still failed replays and `backup` after a restore in the run above. Only the check before a deletion makes a seal again.
- An object whose version is `null` now needs the rights to see locks. Expiry may stop after an upgrade in a bucket whose versioning is suspended, and the changelog does not say so.
- If the last expired segment was never uploaded, as after an order during an outage of the store, `ColdStart` may call a held segment expired. It deletes nothing.
- With a list of stores, a batch is deleted from the first before the second is asked for its locks.
- Two `member remove`s at once may each count on the other's member. A member whose first files are damaged counts as holding them.
- A lost or damaged snapshot can count as the oldest unexpired one, or as a window's first, and so displace a sound one. With `outputsTo`, the oldest is chosen by the inputs alone.
- A copy may skip a damaged segment of which a standby that is down has a sound copy.
- Not run at all: an `mtu` under 900, a follower whose disk hangs, a clock that is ahead of the bucket's, and a relay's memory after an order.
