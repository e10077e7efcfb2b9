# hang-99: subscribers waited in silence after the cluster was formatted again

**Found by** an independent check, as a lead; then shown on real processes.

**How it showed.** Every node was emptied and formatted with the same cluster file. Running subscribers, `sub` and SoupBinTCP readers got neither a message nor an error. Publishers got errors.

**Cause.** A source that ends before the reader was taken to be trailing, a batch that does not join to be one source's damage, and a source of an earlier history to be silent. Only a relay [drew a conclusion](wrong-31-a-relay-outlived-its-cluster.md).

**Fix.** `StreamCheck`. A subscriber gets an error that names the cause once one of those has lasted for 5 s at one position: a majority confirms a shorter stream, no next batch joins, or the only sources with a leader are of an earlier history.

**Test.** `FormattedAgainTest`.

**Cost.** The same error comes if the nodes run on old copies for that long, or if the one source within reach keeps sending a batch that does not verify. The subscriber may be polled again, and goes on if its own stream returns.
