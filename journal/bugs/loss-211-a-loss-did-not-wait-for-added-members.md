# loss-211: `--accept-loss` did not wait for added members

**Found** by an independent check of 2467017b.

**How it showed.** Three empty founders gave up the whole stream while two added voters were down. In another case, a standby that every cluster file listed was given up after 0.5 s.

**Cause.** Only the voters of the working list counted as absent. An empty folder takes `added` for standbys, and any list in a log, however old, replaced the file's.

**Fix.** A node with the flag asks every member that its log or its cluster file names for its state (`MemberSurvey`). It lets no peer found the history until those have answered or 10 s have passed. If every folder is empty, it waits for all of them.

**Test.** `TakeOverTest.emptyFoldersWaitForTheAddedMembersThatTheClusterFileLists` and `lossWaitsForAListedStandbyThatWasAddedAfterTheSurvivingLogEnds`.

**Cost.** The wait can be 20 s, if the founder is another node than the one with the flag, and has absent nodes of its own to wait for.
