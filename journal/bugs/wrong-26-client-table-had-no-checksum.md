# wrong-26: a flipped bit in the client table went unnoticed

**Found by** reading, and admitted in docs/promises.md. It has not been seen in a running cluster.

**How it would show.** A leader would refuse a client's next message, or sequence a retry again, which stops its followers. The wrong number would go into the next checkpoint, and from there to every node that restarts.

**Cause.** Only batches had checksums.

**Fix.** Each client's line has a parity word over its ID, generation, token and last number. It is checked at each look-up and before each checkpoint, and a node that finds it wrong stops.

**Test.** `LedgerTest.bitThatFlipsInAClientsLineIsNeitherUsedNorWrittenDown`.

**Cost.** 8 bytes for a client, and a few instructions for a message. The rest of the heap, the tables of epochs and of revoked keys included, is left to the host's error-correcting memory.
