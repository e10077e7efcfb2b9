# wrong-410: `last-loss` was never written if the flag was taken out early

**Found** by an independent check.

**How it showed.** A backup was restored on one host, which was restarted without `--accept-loss` while the others still copied from it. A later loss brought back messages that this one had given up.

**Cause.** Only a process with the flag wrote the note, and only once the new history had committed something.

**Fix.** A node that starts in a history that has not begun writes the note too, once that begins. The steps now say to wait for a leader, as a service's user may be unable to write the folder; that node then warns. Writing the note at the acceptance would be wrong: that history may come to nothing, and the note would then call real messages given up.

**Test.** `DisasterIT.whileTheOthersCopyTheOneFolderStatusSaysToWaitAndTheFlagMayBeTakenOut`.

**Cost.** None.
