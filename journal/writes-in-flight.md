# One write in flight, from a copy

**Problem.** At peak a write and its sync take 350 to 490 µs, and a message waits on average for half of the one under way
and all of its own. That is over half of its latency. A second write in flight should cut the first part.

**Options.**

1. *One thread writes all that has come, and syncs.*
2. *Two threads take turns* (6236a6b, `KESTREL_TRIAL=two-writes`). Two writes share a block, so the writes themselves stay in
   order, but one's sync overlaps the other's write. Durable positions are published in order.

Three nodes on one virtual disk, 32 cores (AMD EPYC), alternating; p50 / p99, and the mean write with its sync, in µs:

| | run 1 | run 2 | run 3 | write and sync |
|---|---|---|---|---|
| one, at 2M msg/s | 1,302 / 3,926 | 1,248 / 3,024 | 1,203 / 2,408 | 471 to 493 |
| two | 1,415 / 6,500 | 1,219 / 7,508 | 1,175 / 4,575 | 568 to 647 |
| one, at 100k msg/s | 527 / 1,059 | 478 / 963 | 527 / 1,010 | 294 to 336 |
| two | 597 / 2,004 | 600 / 1,735 | 533 / 1,297 | 387 to 440 |

A small C probe with no protocol (Intel Xeon) also tried whole-block writes that overlap freely: p50 was 415 to 439 µs,
against 356 to 382 with one. `O_DSYNC` in place of the second call gained nothing either (404 against 364, one run).

**Choice.** One. This disk has a single queue, so what the second write gains in waiting it loses in service, and the tail
doubles. On a device of its own with deep queues the answer may differ; we had none.

**Wrong guess.** The writer copies each write into a buffer of huge pages first, which is 40% of its time on the processor,
some 30 µs a write. Writing straight from the term buffers looked like a free gain. In the probe it was a loss in four pairs of
four: 312 to 359 µs a write, against 243 to 296 with the copy. Shared memory is made of small pages, and each is a piece of
its own for the device.
