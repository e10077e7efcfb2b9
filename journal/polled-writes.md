# Polling for the log's writes

**Problem.** The writer slept in `pwrite` and again in `fdatasync`. A virtual machine halts an idle core, and waking it takes tens of microseconds. The floor gained a third from polled io_uring.

## Which interface

`bench/yardsticks/floor/run durable DIR 3 275 VARIANT`, with `tail=whole`; four alternating rounds on a host with 3 to 7 cores of other work. The wait of a byte, in µs:

| variant | p50 | p99 |
|---|---|---|
| `sync=fdatasync`, sleeping | 548 to 604 | 1,013 to 5,167 |
| `io=uring-poll`, O_DSYNC | 373 to 425 | 4,347 to 7,883 |
| `io=uring-poll,sync=fdatasync`, which sleeps for the sync | 377 to 422 | 720 to 2,181 |
| **`io=aio-poll`**, O_DSYNC | 359 to 440 | 736 to 896 |
| `io=aio-poll,sync=fdatasync`, both polled | 469 to 540 | 1,735 to 9,519 |

We had meant to use io_uring, and chose Linux's older native AIO. It has the same median and a far shorter tail. We suppose that io_uring hands a write that must update the file's times to a worker thread, which then waits for a core.
AIO also needs no mapped rings, and a killed process keeps its lock on the folder until its last write has ended.

The price is that such a process takes 55 to 100 ms longer to be gone, as the kernel frees an AIO context slowly. Its ports are held for that much longer.

## In the node

Three nodes on one virtual disk, 32 cores, 2M msg/s on recycled files, spinning forced on, with [whole blocks](whole-blocks.md). Cells are p50 / p99 in µs, and in brackets the disk's stages in the median:

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| sleeping | 1,636 / 4,456 (922) | 1,308 / 3,094 (786) | 1,147 / 2,341 (734) |
| a polled write, then `fdatasync` | 1,371 / 4,985 (770) | 1,213 / 2,394 (746) | 1,068 / 2,490 (638) |
| **a polled write with `RWF_DSYNC`** | 1,202 / 3,496 (638) | 1,040 / 2,355 (565) | 1,061 / 3,465 (565) |
| the floor | 709 / 4,634 | 614 / 1,416 | 585 / 982 |

The second design is the commit "Poll for the end of the log's long writes". It kept the errors of a write and of a sync apart, which the third cannot. A write that finds no room may be made again, but a failed sync must stop the node.
So after ENOSPC the same bytes are written the ordinary way. If that is refused too, the disk is full; if it succeeds, the sync is taken to have failed.

A kernel that ignored the flag would sync nothing, silently. So the first request carries a flag that does not exist, and AIO is used only if that is refused.
A trace of the block layer under a running cluster showed 2,381 long writes, and 2,376 flushes by the kernel's threads that finish them.

Only writes of 16 KiB or more are polled for, for 1 ms at most, and only while the node's threads may spin. So a light load, a small host and a slow disk spend no core on it.

## Huge pages in place of a copy

Each write was [copied to a buffer of huge pages](writes-in-flight.md), because shared memory had small ones. `MADV_COLLAPSE` gives a tmpfs file huge pages with no setting of the host's.
In a probe, 256 MiB then took 30 ms to make in place of 280, and 0.1 ms to unmap in place of 50. Whole blocks are now written straight from the term buffers. A later sitting, of which the first round is left out for 3 to 7 s of steal in each run:

| | round 2 | round 3 |
|---|---|---|
| small pages, copied | 1,298 / 3,281 (687) | 1,095 / 2,726 (578) |
| small pages, not copied | 1,007 / 2,679 (581) | 1,044 / 2,720 (523) |
| **huge pages, not copied** | 1,122 / 2,685 (551) | 782 / 1,847 (446) |
| the floor | 639 / 1,212 | 490 / 847 |

So the copy no longer pays even on small pages, and a kernel without `MADV_COLLAPSE` takes the same path. In the noisy round the order was the reverse (1,637, 1,747 and 2,556 at p50).

## What else is on the device

`perf record -a -e block:block_bio_queue` during two such runs. A *cycle* runs from one write of a node's log to its next, and is classed by the other requests, of any node, that fall within it:

| beside it | share of cycles | p50, µs | p99, µs |
|---|---|---|---|
| nothing | 62% | 284, 317 | 503, 521 |
| only an inode, for a segment's modification time | 8% | 374, 408 | 769, 936 |
| a commit record | 13% | 369, 403 | 1,955, 1,928 |
| a tail copy | 10 to 14% | 363, 389 | 1,911, 2,227 |
| the scrub's reads | 6% | 485, 531 | 1,996, 1,578 |
| recycling and expiry | 2% | 401, 423 | 2,453, 1,374 |
| digests, written or read | 3% | 359 to 475 | 1,202 to 1,370 |

A long cycle is likelier to contain anything, so the last column blames too much. We guessed that the commit record made the tail, and turned it off: p99 was 4,190, 2,132 and 2,400, against 4,985, 2,394 and 2,490.
With the scrub off too it was 2,378 and 1,920, against 2,685 and 1,847, and a write's own p99 fell by 100 µs. Both guard a promise, and so small a gain does not pay for weakening either. They stay as they were.

## What is left

In the two quiet rounds, the acknowledgment's p50 was 1.6 and 1.8 times the floor's, where it had been 2.3 to 2.5 times; its p99 was 2.2 times, where it had been 2.3 and 3.0. The aims are 1.25 and 1.5.
A write takes 250 to 310 µs, and a message waits for about 1.7 of them. The other 340 to 570 µs of the median are outside the disk's stages. These runs had spinning forced on, and a budget of 512 MiB.

Fresh files and 4M msg/s were not measured on a quiet host. The one attempt, beside 25 cores of other work, gave the floor itself a p50 of 10 ms. [Spare segments](spare-segments.md) are prepared as before.
