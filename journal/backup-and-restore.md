# Backups, restores, and the unfinished segment

**Problem.** An independent check published 120,000 messages, waited 30 s, and recovered at another site from the cold tier. It got 65,920. The store had only full segments, and on a quiet stream the
unfinished one holds days. The only backup was a copy of a stopped node's folder, and no hash covered the newest messages.

## Getting the unfinished segment into the store

None of the rejected options was built. The figures are arithmetic, for a slow stream and an upload every 20 s.

| option | | kept by a versioned bucket, a day |
|---|---|---|
| The leader pads the segment to its end | No new kind of object. But each time, every disk and subscriber gets up to 64 MiB of zeros, and messages wait behind them. | little, but 290 GB on each node's disk |
| One object, overwritten | A former uploader's write that arrives late replaces a longer one, after `seal` has returned. | 145 GB |
| One object for each 20 s of new bytes | No waste. But a restore after a quiet month reads 130,000 objects, and every listing that runs past the last segment pages through them. | nothing |
| **One object for each stride, named for its end; the shorter is deleted afterwards** | At most 64 live objects. A late write adds a needless object and removes nothing. | 2.2 GB |

Each round starts from the store's listing, so a change of uploader needs no hand-over. Each history writes its own pieces, even for bytes that it inherited: hosts that were given up delete theirs
when they fill the segment.

**The lease was not enough.** We first gave the job to the holder of the upload lease. But a holder is judged by full segments, so on a quiet stream one whose log or thread is stuck keeps the lease for days.
Now every voter knows how long its oldest unstored byte has waited, and steps in after 30 s and a second for each slot. With the holder's 20 s, the worst case is 58 s.

**A gain that we did not plan.** Snapshots of every disk, put back without a flag, used to go on silently if the store had no full segment beyond them. The pieces now show them up.

**Signatures.** Our first restore refused any piece that the present key had not signed. An existing test of a drill then failed, because it restores under a new `node.key`, as an operator must if the key burnt with the site.
Refusing would have given up sealed messages, and stopped no forger, who can already append an unsigned segment. So a wrong signature under the present key is refused, and another key got a warning. [That was wrong, and is refused now](unsigned-restores.md).

## `seal`

Closing the segment would make the day's head an ordinary one, which can be followed after expiry. But it costs the padding above, and publishers would wait for it. We kept the log as it is. The tool
hashes the segment's prefix, and chains that as if the segment ended there. The price is that such a head can be confirmed only while its segment is kept, which is as long as the last messages that it covers.

## The form of a backup

| option | |
|---|---|
| A data folder | `verify --data` would work unchanged. But it is not compressed, a restore from the cold tier would be a second path, and 30 days do not fit on a node. |
| **A cold store, and a manifest** | `Packer`, `StoredTail` and `Audit` write, read back and check it. `restore` reads either with the same code, and a copy of a backup can become the new cold tier. |

`restore` adds no rule to the protocol. It writes a folder that is marked as lost, with a record that all of it is committed, and the ordinary accepted loss does the rest.

| danger | rule |
|---|---|
| A backup is interrupted | The manifest is replaced last, and old pieces are deleted after that. |
| A restore is interrupted, and the short folder is taken for the longest copy | The file `restoring` is written first, and deleted after the verification. No node starts while it exists. |
| A restore is run again after the cluster has gone on | Only an empty folder, or one with that file, is written to. |
| A drill, or a cluster on old snapshots, backs up over the real backup | A folder holds one history, and the cluster must bear out its last head before anything is written. |
| The old cluster lives, and shares the bucket | The roll call stops the loss from being accepted. If it uploads later, its pieces have its history's ID. |
| A key is revoked after the backup | `--accept-loss` demands `revoked-keys`. We put no copy of that file in the backup, since a stale one would satisfy the demand. |

**A wrong guess.** The pieces' names first had hyphens between their numbers. `HistoryStore` took the last number for a history's ID and hid them all, so uploads succeeded and restores found nothing.
The check for a store that holds more than the loss was accepted on stopped those nodes.

## Speed

One run each, of 603 MB of random bytes from an idle cluster, on four cores of a host that other work kept full. The times include the JVM's start.

| | backup, `--parallel` 1 | 2 | 4 | restore, with its verification |
|---|---|---|---|---|
| with the launcher's flags for short commands, which use only the first compiler | 20.8 s | 11.0 s | 7.8 s | 13.0 s |
| with both compilers | 10.4 s | 7.1 s | 5.3 s | 5.4 s |

Both rows read eight strides ahead. We did not time that change by itself.

**Whether a backup slows the cluster is not shown.** It is a replay like any other, which the link's and the disk's schedulers serve last. But our runs shared one host and one disk with the backup and with 2 to 9 cores of other work.
At 2M messages a second, p99 was 9 ms without a backup and 1.5 s with one, in one run each; even the first is far from a quiet host's, and the backup read nothing from the saturated nodes before they stopped.
At 1M, p99 was 3.9 ms with a backup running, and from 51 to 150 ms in three later runs without one. It has since been [repeated on a quiet host](backup-beside-publishers.md).

## How it was tried

`ops/drill` backs up and seals under load while the leader loses power. It restores a cluster whose members had all changed and that had accepted a loss before, and another on new addresses from its cold tier alone.
All 178,200 and 61,000 messages that had been acknowledged before the command began were at their positions on every node. In the simulator, 100 seeds of failing backups and restores passed, and 100 of three sealed losses in a row.

## An empty node named the store's stream

`BackupIT` failed once on a busy host. One node had been restored, and two were empty. A fresh copy takes its starting position as committed before it has any byte, and that passed for knowing the stream.
So an empty node completed the store's claim with the ID of file format 1, and the restored node stopped, as the store seemed to be another stream's.
A node now completes a claim only once it has read a committed checkpoint. `BackupTest` holds the restored node back to script it.
