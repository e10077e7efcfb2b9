# other-297: a standby writes to the cold store

**Found by** an independent check of 2467017b, and still open.

**How it showed.** A standby uploaded segments, though the documents said that only voters do.

**Cause.** A node stores what it finds missing before it recycles its own copy, whether or not it votes.

**Fix.** We forbade that for standbys, and undid it, because it [lost their only copies](loss-490-a-standbys-only-copy-was-not-stored.md). A voter would first have to fetch such segments.

**Test.** The case `storage/standby-writes-to-the-store`, which is expected to fail.
