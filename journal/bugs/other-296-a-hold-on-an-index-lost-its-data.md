# other-296: a legal hold on a segment's index did not keep its data

**Found by** an independent check.

**How it showed.** The object was deleted, and a replay lacked its messages. Reading the code showed that no hold was seen at all on a name with a history's ID.

**Cause.** Each object's lock was checked by itself, and a name with an ID was not taken for a segment's.

**Fix.** A bucket checks the locks of all of a segment's objects before it deletes any, in every history. Expiry hands them over together.

**Test.** `S3StoreTest.holdOnAnIndexKeepsItsSegmentsDataInAnyHistory`.

**Cost.** None.
