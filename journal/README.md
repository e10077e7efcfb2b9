# The journal

Bugs that are still open are the [known issues](../docs/known-issues.md).

## Decisions, measurements and checks

- [Readers of a crowded follower](a-crowded-follower.md)
- [A full connection: who waits, and where](a-full-connection.md)
- [Beyond a minority: stop, say so, and start a new history](accepting-a-loss.md)
- [Telling a replaced host from the present one](admission-numbers.md)
- [The independent check moves into the repository](audit-kit.md)
- [The audit](audit.md)
- [The baseline: ca1a275](baseline.md)
- [A subscriber that was 10 s behind was not told](behind-by-age.md)
- [The fixes since 9013643: what they have passed, and what they cost](checks-of-the-fixes.md)
- [When a checksum is not enough](checksums-are-not-enough.md)
- [The cold tier](cold-tier.md)
- [Confirming a unanimous election](confirming-a-unanimous-election.md)
- [Contradictions in the documents](contradictions-in-the-documents.md)
- [A fresh copy races the recycling](copying-against-recycling.md)
- [What sealing cost the peak](cost-of-sealing.md)
- [Credit and fair queueing](credit-and-fair-queueing.md)
- [Which tag goes on every datagram](datagram-tags.md)
- [One scheduler for a node's disk](disk-scheduler.md)
- [How long a leader may be silent](election-timeout.md)
- [Feeding 2,000 sockets from one sender](feeding-a-crowd.md)
- [Who appends, and who answers](feeding-the-sequencer.md)
- [Fuzzing behind the seal, and showing that the instruments bite](hostile-input.md)
- [An independent check](independent-check.md)
- [Overload must cost readers time, never progress](leaving-a-relay.md)
- [Replaying 8M messages a second](lending-replays.md)
- [One scheduler for a node's link](link-scheduler.md)
- [A load generator that does not flatter, and does not get in the way](load-generator.md)
- [Backing off on a slow link without starving on a lossy one](loss-and-congestion.md)
- [Timestamps within a second of the majority's clocks](majority-clock.md)
- [Checking the protocol with Spin](model.md)
- [Old retries must not starve their connection](old-retries.md)
- [A crowd that trails must weigh less than one flow](one-allowance.md)
- [How much a gateway gathers, and how much the sequencer does](pacing.md)
- [The plain client, and what `pub` does without a majority](plain-client.md)
- [Do the instruments bite?](planted-bugs.md)
- [Queues bounded in time](queues-bounded-in-time.md)
- [Remembering what has expired](remembering-expiry.md)
- [Who sends to the followers](replicator-threads.md)
- [A node that returns at peak](returning-at-peak.md)
- [What a revoked key may still read](revoked-readers.md)
- [Room, and who uploads](room-and-uploader.md)
- [Seals: one hash chain, the same on every node](seals.md)
- [How much a gateway may have unanswered](session-share.md)
- [A publisher's session is a two-way pipe](sessions-as-pipes.md)
- [Faults that 100,000 seeds had lacked](simulator-faults.md)
- [The simulator](simulator.md)
- [Margins on a slow store](slow-store-margins.md)
- [A store that is slow, and who goes first](slow-store.md)
- [SoupBinTCP: logins, acknowledgments and memory](soupbintcp.md)
- [Which file the next write goes into](spare-segments.md)
- [Spinning on a full host](spinning-on-a-full-host.md)
- [One noisy interval cost a publisher its credit, and a catch-up its reads](stalls-cost-credit-and-reads.md)
- [When a disk is trusted again](standing.md)
- [Strides instead of an index, and checkpoints inside the log](strides-and-checkpoints.md)
- [System calls without garbage](system-calls.md)
- [The demo, the runbook, and what trying them showed](venue-and-operations.md)
- [Verifying a stream that expires](verifying-what-expires.md)
- [A follower that is ready to lead](warm-followers.md)
- [One write in flight, from a copy](writes-in-flight.md)

The notes on single bugs are in [bugs/](bugs/README.md).
