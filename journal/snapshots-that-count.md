# Which snapshots to keep, and which count as backed up

**Problem.** An independent check showed three ways to be left with no usable snapshot after a restore ([loss-1002](bugs/loss-1002-snapshots-were-kept-by-count.md), [wrong-1011](bugs/wrong-1011-a-backup-that-no-service-could-use.md)). All had one cause: snapshots were kept and copied by count, and nobody held them against a stream.
[The earlier entry](restoring-a-service.md) had turned down older snapshots because "they are lost with the site". That was a wrong guess: the folder or bucket often survives, and the manual relied on it.

**What must hold.** After a restore the stream runs from some start to some end. A snapshot is of use only if it lies between them. The end is unknown beforehand, as a store or a backup can lag by any time.

| option for pruning | verdict |
|---|---|
| Keep one that is older than the cold tier's minute. | Fails as soon as the store lags. The check ran this case. |
| Ask for the store's end, and keep the newest before it. | Only the server's classes can ask. It says nothing of backups. And under a lasting lag the kept one never advances, because its successors are deleted before the store reaches them. |
| Thin by doubling distances in bytes. | It needs no clock, but an accepted loss moves positions by a huge jump, which would thin all earlier snapshots at once. A nearly quiet stream would keep up to 38. |
| Delete a snapshot if its neighbours are close enough for their age. | Two copies that prune at once can each delete the other's neighbour. |
| Thin by fixed windows of time alone. | It was our first design. After an order to expire, the first snapshot in a window may be an expired one, and the only usable one goes. |
| **Fixed windows, and always the oldest that has not expired.** | Chosen. If any snapshot lies in the range, that one does, so the end need not be known. The windows only shorten the replay, and provide its successor. |

The runner learns where the inputs start by the probe that a start uses: it asks for the last start that it knew, and an `ExpiredException` names the new one. We first meant to read `oldest` from a node's status, but that counts what is still in memory after an order.

Only snapshots at or before the one just saved take part. Otherwise lost ones in a bucket, whose positions are higher after a restore of the outputs alone, would have each new upload deleted.

**For a backup,** the review advised copying to a draft before the cut and judging afterwards. With older snapshots kept, it is simpler to choose after the cut: the newest that the cut continues. Nothing is then written before the folder has been accepted.
One test, `SnapshotBackup.continues`, serves `backup` and `verify`. A start still asks the running cluster, which applies the same `History.offsetOf`; it cannot use the pure test, as it has no stream's range without asking.

**Cost.** With a snapshot a minute and a retention of two days, the test's folder never held over 16 files; thirty days add four. That is up to seven times the disk that three took. A runner makes one short subscription every half interval.

**What is left.**

- The manifest's list is outside its MAC, so that 0.3.0 can still restore a backup of 0.4.0. Snapshots stay unsigned.
- With two clusters, only the inputs' start protects a snapshot, and each backup judges only its own stream's place.
- A bucket has no bookmarks.
- When the oldest snapshot expires, its successor may be up to four times younger. A store that then lags by over a quarter of the retention has none.
