# loss-28: under expire_by_size, a passing read error deleted sound segments

**Found by** an independent check of 3303f0c2.

**How it showed.** The node that kept most could read nothing for a second. It then deleted all that only it had, far within its budget, and that was called expired.

**Cause.** One failed read marked a stride as damaged for good, and `expire_by_size` deleted a first segment with such a mark if no peer had it.

**Fix.** Damage no longer deletes anything. Such a segment is [set aside](hang-33-a-damaged-last-copy-held-readers.md), and only if 16 fresh reads of the stride all succeed with wrong bytes, while as many of a later stride, in between, are right. If it reads well, the mark goes.
The first fix also took a failed read for damage, if a later segment could be read. An independent check then lost most of a stream to errors that came and went. The second trusted one read, and lost segments to reads that came back garbled.

**Test.** `MissingOrExpiredTest.readErrorsThatPassCostTheOnlyCopyNothing`, `readErrorsThatComeAndGoCostTheOnlyCopyNothing` and `readsThatComeBackGarbledCostTheOnlyCopyNothing`.

**Cost.** The file takes room until the budget needs it. While the errors last, a replay of what only that node has is told that it is missing or damaged. With a bad sector in the first segment, so is a reader from the start, until that segment expires.
