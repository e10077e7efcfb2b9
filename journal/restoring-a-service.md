# A service after a restore

**Problem.** In an independent trial an engine did not start after a restore. A backup held no snapshots, and the three that were kept were all past its end. With an empty folder it replayed from the stream's start, which works only until that has expired. Its error demanded a new client ID, which was needless.

**What must hold.** A snapshot, the outputs and the inputs each depend on the next. So a restore needs a snapshot that the outputs reach, and outputs that the inputs reach. Then the missing outputs are worked out again, under their old numbers, and the leader's record of the client ID keeps each single. In one cluster, outputs follow their inputs by themselves.

**Decision.**

1. `backup --snapshots` copies the newest snapshots before it asks where the stream ends. With two clusters, the outputs' is backed up first. Nothing is deleted there, so an interrupted backup leaves the earlier snapshots.
2. A runner goes back a snapshot at a time until both clusters have its places. It renames the others to `.lost`. That is enough for any accepted loss that is shorter than the kept snapshots, as a restore from the cold tier is at the default interval.
3. Outputs that answer lost inputs stop every copy, with both ways on. One is to restore the outputs too. The other is `keepOutputsOfLostInputs`, which names that one loss.

| option, none of them built | why not |
|---|---|
| Keep snapshots of every age, thinned out by halves. | About fifteen more files for thirty days, and they are lost with the site that the backup is for. |
| Put snapshots in the stream. | [Gigabytes in the orders' path](the-service-library.md). |
| Pass over lost snapshots, and leave them in place. | If only the outputs were restored, they sort after the new ones, and pruning would delete the only usable ones. |
| Delete them. | They are the last record of the state that was given up, which the operator must reconcile. |
| Put the outputs' position in a snapshot's name. | On a quiet stream, a later snapshot replaces one with the same inputs, and may be past the backup. Scripts parse the names, though. So a backup keeps the earlier file, and a download is checked before it replaces one. |
| Always go on past outputs of lost inputs. | An order that a lost order had filled would rest again, and could be filled twice in one stream. An input from the tail that an accepted loss moves would be answered twice. That must be the operator's choice. |
| Cut the outputs at the restore. | The best answer where the two ends are independent, as with two cold tiers. It needs a head in the middle of a signed source, and the store would still hold the rest. |

**Checked by** `ServiceRestoreIT`, with one cluster and with two, each after its first inputs have expired, and by `ops/drill` with the example's engine.

**What is left.** If the site is lost between the two backups, the outputs' is ahead, and only `keepOutputsOfLostInputs` or an older copy of that backup helps. The backup's signature does not cover the snapshots.

## Who may read a snapshot

Snapshots had the umask's mode, so that copies under several accounts could share a folder, and any local user could read the book. They are now their owner's alone. The nodes share their memory if its folder is open to its group, but a folder of snapshots is usually made by `mkdir`, which opens it to the group by default.
So the choice is the folder's set-group-ID bit. No umask sets it, and it also gives the files the folder's group. The FIX gateway uses the same rule for its store, whose folder it closes, as QuickFIX/J makes the files.
