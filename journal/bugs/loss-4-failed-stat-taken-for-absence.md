# loss-4: a failed `stat` was taken for a missing file

**Found by** an independent check of 9013643, which made one `stat` fail with EIO.

**How it showed.** A restarted follower replaced its newest segment with an empty file, logged nothing, and kept its standing; with one more host
lost, 279 of 364 acknowledged messages were gone. In a folder store, the same failure made `--accept-loss` give up the whole cold stream.

**Cause.** `Files.isRegularFile` and `Files.isDirectory` answer false when the call fails. The listing so lacked a file that recovery then opened by name,
and the writer, which went by the listing, created the segment afresh.

**Fix.** An error is not an absence. `FileKind.of` throws on any failure but "no such file", and the disk, the folder store, `init` and `key add` use it.
The same mistake was in `freeBytes`, which answered 0 for a failed call: with `expire_by_size` that would have expired the archive. Apart from that,
`Segments` asks the disk before it creates a segment or renames a file over one, and takes what it finds.

**Tests.** `FailedCallTest`, and `DiskWriterTest.segmentThatTheListingMissedIsNotCreatedAfresh`.

**Cost.** A start fails if a file in the data folder cannot be examined, and must be tried again.
