# other-527: a failed write left its draft in a folder store

**Found by** an independent check, by reading. A test then showed it.

**How it showed.** The draft stayed, and in a full store it would take the room that expiry frees.

**Cause.** Only the same node's next write of that object, or its expiry, removed it.

**Fix.** A write that fails deletes its draft.

**Test.** `FolderStoreTest.writeThatFailsLeavesNoDraftToTakeRoom`.

**Cost.** None.
