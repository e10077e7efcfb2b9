# The baseline: ca1a275

The first version that did the whole job. Later versions are measured against this commit. It ran alternately with the
floor, in one sitting on 2027-01-04, on an otherwise idle 32-core VM (AMD EPYC) with all three nodes on one virtual
disk. Every run checked every answer and found no violation. Times are µs from when a message was due.

    ./kestrel bench --json --rate 2000000 --warmup 9s --seconds 6
    bench/yardsticks/floor/run pipeline /var/tmp 2000000 6 100 prewritten 4

| peak, on disk | sequenced/s | p50 | p99 | floor p50 | floor p99 |
|---|--:|--:|--:|--:|--:|
| run 1 | 1,865,309 | 10,928 | 2,688,549 | 820 | 1,295 |
| run 2 | 1,998,685 | 1,499 | 462,946 | 693 | 2,132 |
| run 3 | 1,999,190 | 974 | 26,280 | 739 | 1,126 |

It did not hold the peak: the leader's core thread was at its limit (replicator-threads.md). The leader used 7.3 cores
and a follower 1.3.

    ./kestrel bench --json --rate 100000 --warmup 3s --seconds 3 --dir /dev/shm
    bench/yardsticks/floor/run pipeline /dev/shm 100000 2 0 prewritten 2

| 100k msg/s, on tmpfs | p50 | p99 | floor p50 | floor p99 |
|---|--:|--:|--:|--:|
| run 1 | 61 | 140 | 38 | 90 |
| run 2 | 75 | 153 | 41 | 90 |
| run 3 | 56 | 136 | 40 | 85 |
