# wrong-30: `verify --cluster` printed a head for bytes that it had not read

**Found by** an independent check of the repairs after 20dc3a8.

**How it showed.** Under load: "Positions ... to 14639456 are intact", and a head at 14680064.

**Cause.** The audit reads up to the commit position at its start. If the nodes filled and sealed that last segment meanwhile, their seal stood in for the hash of the bytes, as it rightly does for segments that `--from` skips.
Likewise, if the last segment expired before it was read, it was still in the range that was called intact.

**Fix.** A segment that reaches beyond the audit's end adds nothing to the head. If the end was not read, the range is empty.

**Test.** `ExpiringAuditTest.segmentThatIsSealedAfterTheAuditBeganIsNotInTheHead` and `nothingIsCalledIntactIfAllExpiresBeforeItIsRead`.

**Cost.** None.
