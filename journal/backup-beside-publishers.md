# Does a backup slow publishers?

**Problem.** One pair of runs on a crowded host gave a p99 of 9 ms at the peak without a backup, and 1.5 s with one.

**Method.** `bench/backup-load --warmup 2 --seconds 4` on an idle host of 32 cores. Three nodes and the load have 28 cores, and the backup has four. Each run alternates cases with and without a backup on one cluster.
The figures are each case's p99 from due time to acknowledgment, in ms. A follower served every backup, at 80 to 160 MB/s.

## All three nodes on one disk

| messages a second | no backup | backup to memory | backup to the nodes' disk |
|---|---|---|---|
| 1M | 1.7, 1.7, 1.9, 1.9, 2.2, 2.6 | 2.8, 4.0, 5.3 | 14, 18, 40 |
| 2M | 2.6, 2.9, 3.1, 305, 1,094, 5,004 | 63, 586, 666 | 28, 984, 1,443 |

At 1M the backup's reads double p99, which is what `ReadWindow` allows any replay. Here they delay all three nodes' writes. With a disk for each node, they would delay only one follower's.
Writing the backup to the nodes' disk costs far more, as no node schedules those writes, and each object is synced in one burst.

At 2M, half the cases without a backup stall too, so the first pair proved nothing. But no case with a backup was good.

## What remains

Nothing was changed, as the cause at 2M is not traced. Our guess is the shared disk: three nodes write 800 MB/s of fresh files to it, and the backup's reads add to that.
`bench/backup-load --dir /dev/shm - /dev/shm - /dev/shm` takes the disk out, and would test the guess. Neither that nor a disk for each node has been run.
