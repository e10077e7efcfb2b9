# Which file the next write goes into

**Problem.** Every acknowledgment waits for a sync, and the floor's disk probe showed what the file's history costs. For
4 KiB, one writer: 255 µs into a growing file, 230 into a reserved (`fallocate`d) one, and 80 into one written before.

**Options.** Filling each file with zeros first doubles what the disk must write: 1.6 GB/s for three nodes at peak, which
is about all that it can do. Only reserving costs the latency above. Recycling is free, but only once the archive is full.

**Choice.** All three, by circumstance (`Spares`): an expired file if there is one; else zeros while the log grows by less
than 40 MiB/s; else only reserved. At peak, in one sitting (9b3a331), p50 was 1,501–1,713 µs during the first fill and
1,169–1,386 once files were recycled.

**What we got wrong at first.** At 100k msg/s, p50 was 693–703 µs against the floor's 403–461 (e859367). The very first
segment was only reserved, because the writer got there before the filler, and later ones were filled at 50 MB/s in
256 KiB writes that the log's own had to queue behind. Now the first is filled before the writer starts, and the rest at
one and a half times the log's rate, in 64 KiB. That gave 552–561 against 387–532, in a later sitting.

**The archive's size matters on this disk.** With a budget of 512 MiB, near the floor's 256, a sync at peak took 351–422 µs;
with 2 GiB, in the same sitting, 423–494. Probably the host's cache. The benchmark keeps 2 GiB as its default.
