# other-722: a file in another encoding was refused without the reason

**Found by** an independent check.

**How it showed.** A cluster file with an accent in a comment, saved as Windows-1252, got "check that it is a text file that you may read".

**Cause.** A failure to decode was taken for any other failure to read.

**Fix.** The error says that the file is not in UTF-8, which TOML demands.

**Test.** `ClusterFileTest.fileInAnotherEncodingIsRefusedForThatReason`.

**Cost.** None.
