# access-10: a leaked nodes' key meant a new cluster

**Found by** the design, and listed by an independent check of 9013643.

**How it showed.** The documents said that the key cannot be changed, and `key revoke` advised starting a new cluster, which gives up the stream and the clients' numbers.

**Cause.** Nobody had tried. No file in a data folder or the cold store needs the key's secret to be read, and the cluster's ID is not among what the other secrets are derived from.

**Fix.** [A procedure](../../docs/internals/operations.md#change-the-nodes-key-at-once-with-an-outage) with the verbs that exist, which `key revoke` now names. Nodes with different keys ignore each other, so a change that is half done stops service at worst.

**Test.** `KeysIT.nodesKeyCanBeChangedWithoutLosingAMessageAndNoOldKeyWorksThen`. It follows the procedure, so it passes on earlier builds too.

**Cost.** The change is an outage, and every client needs a new key. [Markers bear a code](loss-3-a-start-cut-the-committed-log.md) under the nodes' key, and the old ones fail under the new. Only a start that searches beyond
a torn write looks at it. Until a node's log has a marker of the new key, that search believes every batch, as for a log of an earlier release.
