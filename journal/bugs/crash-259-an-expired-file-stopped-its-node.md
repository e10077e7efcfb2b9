# crash-259: an expired file that could not be opened stopped its node

**Found by** an independent check.

**How it showed.** A follower exited with "The disk failed", and again at each start.

**Cause.** Recycling opened the file to see that it exists, and the failure reached the log's writer.

**Fix.** Such a file is deleted, or else passed over with a warning.

**Test.** `UnequalDisksTest.expiredFileThatCannotBeOpenedIsDeleted`.

**Cost.** A passing failure to open costs one new file.
