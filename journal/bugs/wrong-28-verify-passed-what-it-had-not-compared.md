# wrong-28: `verify --cluster` called intact what it had not read or compared

**Found by** an independent check that read the code.

**How it showed.** Nodes that differed only in the unfinished segment passed. The range that it printed included what had expired meanwhile, and what lay between a trailing node's end and the others' start. A store that held nothing was named as intact.

**Cause.** Copies were compared only by the hashes of whole segments, and the result repeated what the audit had set out to read.

**Fix.** Copies must have the same chained checksum wherever one of them ends. The result names the last unbroken range that was read, and the copies from which something was.

**Test.** `AuditTest`.

**Cost.** None.
