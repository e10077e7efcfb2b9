# access-547: a relay with a smaller `segment` than the nodes' missed earlier revocations

**Found by** following an independent check's remark that a relay does not compare that setting.

**How it showed.** In the simulator, such a relay was current, and did not know of a revoked key. A new reader with that key still got nothing, as no node gave it a ticket.

**Cause.** A relay learns the revoked keys from the checkpoint at its segment's start. By its own setting, that place lay inside one of the nodes' segments.

**Fix.** If its first batch has no checkpoint, the relay starts again at the next coarser boundary. That needs no word from its source, which may be a relay with the same mistake.

**Test.** `ReadersSegmentTest.relayWithSmallerSegmentsKnowsOfAnEarlierRevocation`.

**Cost.** Such a relay fetches up to one of the nodes' segments at its start, as any other does.
