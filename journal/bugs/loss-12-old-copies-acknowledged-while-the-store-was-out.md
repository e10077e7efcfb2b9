# loss-12: old copies acknowledged messages at used positions, though the store could prove them old

**Found by** an independent check of 9013643, which restored backups on every node while the store was down, or had a wide hole.

**How it showed.** All 1,000 new messages were acknowledged at positions that others had.

**Cause.** The leader looked at the store only in the background, and gave up on a hole of 16 segments.

**Fix.** A leader that needed every vote, or that has not heard otherwise since its host booted, takes no client's request until it has compared its log with the store. The duty goes to
the followers in heartbeats, and is kept in the witness, so it survives restarts and changes of leader. Elections, markers and reads go on. `status` names the wait, and `--skip-cold-check`
on any node ends it. The next index is found by listing the store.

**After that.** An independent check found that publishing waited for good if only the leader could not reach the store. A follower that has the leader's marker now compares too, and reports it.

Another found that a leader whose host had been formatted before its mount was up compared old backups with its bare mount point, to which `format` had given an identity. [No host now writes one alone](loss-1-bare-mount-taken-for-the-store.md),
and a store without one clears no log. An identity that 20dc3a8's `format` left under a mount still counts, until `claim-store` has been run once on the real store.

**Test.** In the model, `old-copies`, and `no-cold-check` and `duty-not-passed` without the rules. `ColdCheckTest`; `StoreIdentityTest.oldBackupsAreNotComparedWithTheBareMountPointOnWhichTheLeaderWasFormatted`.

**Cost.** After a total power loss, and when a cluster is founded, publishing waits for one listing of the store; so do revocations and `step-down`. One byte each in `Heartbeat` and `Report`.
