# Small files that say what they are, and the migration to them

**Problem.** Thirteen files were a magic number, a serial number, some `long` values and a CRC. A review copied `scrubbed` over `start`, and the node believed
it: the segments before the scrub's position would have been recycled. Two earlier patches each covered one such pair, a complement in `store` and a test of
the segment size in `ballot`. A file could not grow either, as the place of its CRC followed from the number of values that the reader expected.

**Decision.** Each slot has a header with the cluster, the node, the file's name, a version and the body's length. The body is a sequence of fields, and a
field beyond its end reads as zero. A `RecordType` beside each file's owner gives the name, a reader and a writer.

| choice | options | why |
|---|---|---|
| the body | SBE; records by reflection; a cursor | SBE needs a second schema and generator for some 30 fields. Reflection boxes, and `committed` is written 100 times a second by a process that avoids garbage; reordering a record would also change the format silently. The cursor is 75 lines. |
| the number of files | four, as the review proposed; one for each writer | One for each writer. `start`, `expired` and `store` have different threads, so a merged file needs a lock that is held through a sync. It also needs new space at the upgrade, and a node must start on a full disk. |
| another owner's slot | refuse the start; treat it as damage | Damage, which every owner handles already. Only a `ballot` with no slot of our own refuses the start, as the whole folder is then another node's. |

## Making released builds refuse the folder

A new magic number does not do it. All four releases take an unknown `ballot` for a damaged one, and go on as a node with a lost disk. They refuse only a
ballot that is intact and does not fit the cluster file.

- A guard in the shape of the later releases' 51 values does not work. 6fb37ca6 writes a slot again if anything but zeros follows its CRC, *before* it checks
  whose it is, which would destroy our body. That was found by reading, before it was built.
- A separate file for the real ballot needs room and an inode.
- All four still read the first release's ballot of 7 values, and never repair that. So the header's first 76 bytes *are* such a ballot, with a segment size of 2^62.
  It must be a positive power of two, or 6fb37ca6 takes the slot for damage.

Each release was started on migrated folders of four clusters, plainly and with `--trust-disk` and `--accept-loss`. Each refused, and no byte changed. Their message is "The data
folder has segments of 4611686018427387904 bytes", which we cannot improve, so the changelog explains it. At first two of them added "use a new one",
because the zeros that padded the name stood where they read the epoch. The name is now padded with spaces.

One trap: the CRC of bytes that end in their own CRC is a constant. A second checksum from offset 0 would not have tied the body to the header, so it starts at 8.

## The migration

`FormatOne` only translates an old slot into a new one in memory. `Migration` reads through it and writes each slot in place, and `verify --data` reads through
it and writes nothing. So there is one reader of the old format, and a folder that is half migrated needs no special case.

Translating at every start would have been simpler, but an old `scrubbed` could then pass for `start` for ever. So the ballot has a flag: it is written first
with the flag set, which shuts old builds out, and last with the flag cleared.

`MigrationTest` crashes before and after every disk call of the migration, by a kill, by a power loss, and by one that garbles every sector being written.
`ReleasedClustersIT` opens 11 clusters that the releases wrote, of 1.4 MB in all. Neither found a fault in the migration. A cold store names its members'
addresses, so each cluster runs at a loopback address of its own, and not on free ports: claiming the store first would have hidden a fault in opening it.

**What stayed outside the migration.** A node without a cold tier and without `expired` takes `start` for it, and one without `size-limits` checks its
budget. Both files may not fit on the disk at the upgrade, and may be lost later, so the rule for a missing file is needed anyway. Markers without a code are in
the hash chain. A file that was swapped for another *before* the migration cannot be told, as format 1 does not say.
