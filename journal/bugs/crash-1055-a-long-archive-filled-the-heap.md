# crash-1055: a node with 1.6 million segment files could not start

**Found by** an independent check of 2acda214, with links to one file as stand-ins.

**How it showed.** The node ran out of heap at every start. That many files are 30 days at a sixth of the peak.

**Cause.** A start listed the folder several times, with a `Path` and a `String` for each file at once, and then kept 80 bytes for each in a `TreeSet`.

**Fix.** `Disk.forEachName` streams the names, and a start keeps only those that it wants. `SegmentSet` is a bitmap. Runs, as in `StrideSet`, would be smaller in the end, but a folder
lists in no order, so half-way there would be a run for every fourth file.

The first draft asked for the first file from `logEnd + 1` on, which overflowed while the log's end was unknown, and gave a file of the log away on a full disk. `TornSectorTest` caught that.

**Test.** `LongArchiveTest` and `SegmentSetTest`.

**Cost.** None that is known. With 2 million files, on a host at a load average of 150, a node started in 174 s with 9 MiB alive. That build examined every file at each listing, and a start now does so once. `verify` of a folder, `restore` and `doctor` still list all names, in heaps that are not limited to 528 MiB.
