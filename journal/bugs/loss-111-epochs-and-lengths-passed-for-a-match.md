# loss-111: a current folder was overwritten by old copies that had used its epoch again

**Found by** two independent checks of the fix for [loss-38](loss-38-old-copies-outranked-current-disks.md).

**How it showed.** Backups had gone on by themselves, had held as many elections as the true stream, and had published more. A node on the last current folder took their seals, and the scrub "repaired" 3,000 of 4,500 acknowledged messages away.
With a cold tier that had taken the old copies' segments, it copied afresh, and deleted its own files. On a host that had not been rebooted, it took their seals whatever the epochs.

**Cause.** Equal epochs and lengths passed for equal bytes. "Knows a commit" passed for "has matched", though a start in good standing knows one at once. A file that was set aside went once the store had any segment of its name.

**Fix.** Bytes decide. A node takes other seals only once a peer's batch has joined its chain of checksums, or a majority has taken one of its own. If none joins for 2 s, it logs the error of loss-38. A node in good standing refuses like any other.
A file that was set aside is compared with the store (`AsideCheck`), and is kept, with an error, if the two have different batches of one epoch.

**Test.** `OldCopiesTest.currentDiskTakesNoSealsFromOldCopiesThoughTheirEpochIsTheSameOrItsHostWasNotRebooted` and `filesOfACurrentFolderAreKept...`.

On a quiet stream no batch comes, so a follower's wrong seal was never put right, and `SealsIT` failed whenever its node had not been the leader. A log that ends on the leader's last byte, in its epoch, now counts as joined too.
Old copies that end on that very byte would pass for the same stream.

**Cost.** One stride is read from the store before such a file goes. Files that are kept take room until their retention has passed.
A node that no peer can supply still joins the old copies, as nothing is left to compare its log with but the store.
