# wrong-240: a new stream inherited an earlier one's record of expiry

**Found** by an independent check of 2467017b.

**How it showed.** An old node was stopped a few seconds after the cluster had been founded again. When the new store later lost its first segments, they were called expired.

**Cause.** An empty log's stream differs from no other, so the old node answered its queries, and its record of expiry and its store's generation were saved.

**Fix.** A comparison of two identities can now be *not yet known*. Nothing is saved from such a peer's account.

**Test.** `StreamIdTest.formattedNodeKeepsNoRecordOfExpiryFromANodeOfTheFirstStream`.

**Cost.** An empty node learns what has expired only once it has copied its first checkpoint.
