# A saved position that can be checked

**Problem.** If every voter is rolled back while no reader runs, the nodes go on and use the same positions again
([loss-610](bugs/loss-610-voters-ignore-a-relay-that-knows-more.md)). A running subscriber notices, as the next batch does not join its chain of checksums.
One that resumed from a saved position did not. If the new stream had a message's edge there, it went on with state that was built from other messages.
The stream's ID and history are the same on both sides, and the epoch can be.

**Rule.** A `Bookmark` names the last message or event that was handled, the start of its batch, and a checksum of that batch. A resume starts
with that batch, compares it before it delivers anything, and fails at every poll if it differs. What follows must join that batch, as for any running reader.

## Options

Only the last was built. The others were rejected by argument.

| option | why, or why not |
|---|---|
| The source checks, in `Seek` | A source of 0.2.0 would skip the field, and say "found". A relay that still has the true stream would say "found" too, and the reader could then move to a rolled-back node with no chain to join. The source would also be an oracle for guesses at a checksum that a broker may not see. |
| The batch's CRC alone | A source erases it for a filtered reader, as it is linear in a rival's bytes ([why](filtered-reading.md)). |
| A keyed code in place of the erased CRC | Relays would need a key of the whole cluster, and a change of keys would void every bookmark. |
| Any position, such as the end of what a filter has left out | The reader has no batch there. To check the last wanted batch and then jump would skip the wanted messages that the second stream has in between. |
| A field in each `Delivery` and `Event` | It changes two public records, and makes the same event unequal by two routes. |
| **The reader checks; 31 bits from the header, and the CRC where both sides have it** | It needs no change of the wire, so it works with every source, relay and cold tier, and a bookmark from one route holds on any other. |

## Limits

- For a reader that is filtered at the source, only the header counts: the timestamp in nanoseconds, the batch's end and the count of messages before it.
  Two streams agree in those only if timestamps stood still across the rollback, and the same amounts were published.
- A resume reads on from the last wanted message, as one from `nextPosition` does. If that batch has expired, the resume fails as expired.
- The filter must still pass that message. Otherwise the source leaves its batch out, which a reader cannot tell from a stream that lacks it.

## A service's snapshots

A snapshot had only a position and the stream's ID. Its last input's bookmark is now kept in a file beside it, and a runner checks that before it starts, with no filter, so a new version may narrow its inputs.
Inside the snapshot it would have travelled with it, but copies of 0.2.0 share the folder in an upgrade. They would hand added bytes to a service that reads to the end, or pass over a new format and be left with no snapshot.
So a snapshot that comes from a store or a backup, or from 0.2.0, is not checked. Nor is one that a program loads through `ServiceCopy` without a runner.

**Cost.** One comparison and one store for each message handed over, and three multiplications for each batch. Nothing is allocated until a bookmark is asked for.

**Test.** `BookmarkTest`, and `CopiedFolderIT.bookmarksRevealARollbackThatHasGoneOnPastThem` on real processes, with `kestrel sub` and the plain API.
