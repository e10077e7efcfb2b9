# wrong-410: `last-loss` was never written if the flag was taken out early

**Found** by an independent check.

**How it showed.** A backup was restored on one host, which was restarted without `--accept-loss` while the others still copied from it. A later loss brought back messages that this one had given up.

**Cause.** Only a process with the flag wrote the note, and only once the new history had committed something.

**Fix.** A node that starts in a history that has not begun writes the note too, once that begins. A service may be unable to write the folder, so the process with the flag writes `last-loss.pending` as soon as it enters the history.
That history may come to nothing, so the pending note never says to cut a folder. It stops a later loss that would bring such messages back, and asks the operator whether the cluster went on.

**Test.** `DisasterIT.whileTheOthersCopyTheOneFolderStatusSaysToWaitAndTheFlagMayBeTakenOut`, and `LastLossTest.pendingNoteStops...`.

**Cost.** That question, also after a loss that came to nothing.
