# loss-35: a bit that flips in a node's heap is believed

**Found by** reading; the documents admitted it. It was then shown in the simulator, and has not been seen in a running cluster.

**How it shows.** A changed table of epochs or of revoked keys went into the next checkpoint, and from there to every node that restarted. And a leader whose record of a follower has changed acknowledges what only it has.

**Cause.** Only batches and the clients' lines were checked.

**Fix, in part.** Nothing changed goes into a checkpoint now, so one node's fault does not spread that way. The epochs are held against their published copy, and the revoked keys against a parity word.

**Still open.** A word that is checked can flip after its check, and so can the checking code, so no program can cover them all. That takes error-correcting memory.

**Test.** `FlippedHeapTest`; its test of the leader is expected to fail. **Cost.** A pass over both tables for each segment.
