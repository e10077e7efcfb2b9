# One index for a host's filtered readers

**Problem.** A subscriber of ten topics in a process of its own took 0.17 of a core at the peak, so 100 fitted a host and the aim was 500. About half was [its naps](naps.md).
The rest was the copy, the checksum and the walk of 2M messages a second, of which it wanted 48,000. For 500 that is 145 GB/s through the caches.

**The limit.** 500 readers on 22 cores have 0.044 of a core each, or 900 ns for each message that they want.

| design | verdict |
|---|---|
| Walk the headers in place, and copy only what is wanted | Not built. It still pulls in every cache line, and a damaged header would hide a message. |
| A list of positions for each topic | Not built. Topics are any 63-bit numbers, and filters have ranges and client IDs. A reader would merge ten lists, and have no cheap proof that it had missed nothing. |
| A log of index records that is written before each commit is published | Not built. It is on every message's path, a quiet stream has a record for each message, and a reader must search for its place in it. |
| **A column of tags for each 32 KiB, at an address that follows from the position** | Built. It is written after the commit is published, and a reader that finds none reads whole batches as before. So a quiet stream's latency cannot change. |

A tag is 4 bytes for a frame of 144, so a reader scans 8 MB a second in place of 290.

## What keeps it safe

- **A damaged tag would hide a message.** So the tags have a checksum, which every reader verifies.
- **A damaged message must not be handed over.** Each has a check that covers its bytes, its batch's header, its place and its rank. The relay makes those from a private copy that it has verified. Otherwise damage between the two would be given a valid check.
- **A record may outlive the bytes,** as when a relay starts again after an accepted loss. It names the checksum of its run's last batch, which is chained through all before it, and the reader compares that with the ring.
- **Records such as a list of members** must be acted on. A run that has one is not indexed.
- **Limited keys** never use shared memory, and the index has the ring's permissions.

The picks are laid out as whole batches with `SKIPPED` frames, as a source's extracts are. So the cursor did not change, and numbers, bookmarks and notices are the same code's.

The first random simulations used the index 3 times in 60 seeds: a filtered reader was seldom beside a relay with a key for shared memory. With a reader that is put there, it is 7,000 times in 150.

## What it gains

500 processes took 21.3 cores, or 0.043 each against 0.17, together with [the longer naps](naps.md). That is at the limit above, and nearly half of it is wake-ups.
The relay's receiving thread takes 0.38 of a core with the index, where it had taken about 0.3.

The first version tested each tag with a branch, and each run waited for its record, its page table, its entries and its messages in turn. Choosing took a fifth of a reader's time.
The scan now has no branch that depends on a tag, and a reader touches the records of 16 runs ahead, and then all of a run's messages, before it copies any. We did not time those two apart.

**Left.** Nodes and sweeps keep no index, so a reader that is beyond the relay's ring pays the old price while it catches up. A sweep's thread would have been about 15% slower for every rider.

**By itself the index gains less than we expected.** 80 readers on 20 cores of a quiet EPYC of family 25, at the peak, in one run of each:

| | readers' cores | waiting for a core | wake-ups a second | delivery p50; p99, ms | the relay's thread |
|---|--:|--:|--:|--:|--:|
| neither | 16.0 | 40.9 | 339,000 | 2.0; 8.7 | 0.35 |
| the index | 15.9 | 38.1 | 422,000 | 1.9; 6.7 | 0.47 |
| the longer naps | 13.0 | 13.8 | 212,000 | 1.8; 9.1 | 0.37 |
| both | 11.7 | 11.0 | 280,000 | 1.6; 5.6 | 0.49 |

Readers spend what it saves on more wake-ups, until the host is full. So its worth shows only at the limit, and we did not run 500 without it.

## Timed again, without the wake-ups

We meant to delete the index unless it gained by itself. So we ran 240 lone subscribers of ten topics, twelve to a thread, in 20 processes on 20 cores. A thread then wakes once for twelve, and what is left is the reading.
These are three alternating runs of 8 s at the peak, and every hash was right. The host withheld many cores, most of all in the first runs, and the cluster took only 1.0M and 1.2M a second in two of those without the index.

| | readers' cores | ns for a delivery | the relay's cores |
|---|--:|--:|--:|
| without | 10.2; 11.4; 15.7 | 1,420; 1,380; 1,260 | 0.26; 0.28; 0.31 |
| with | 6.3; 6.5; 7.5 | 500; 560; 630 | 0.44; 0.46; 0.46 |

It halves a reader's work at the least, for 0.15 of a core at the relay, so it stays. Five runs of 70 such readers on a crowded machine agreed: none fell behind in three with it, and 10 and 30 did in two without.
We have still not run 500 processes without it.
