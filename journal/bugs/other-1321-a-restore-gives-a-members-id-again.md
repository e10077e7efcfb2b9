# other-1321: after a restore, a member's ID is given again, and its first holder never stops

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** A fault. A standby is added after the last backup. All hosts go down, and the voters are restored with the cluster file that was kept with the backup, or with `added` taken out. A standby is added on a new host, and then the old one's host returns.

**How it showed.** 2 of 2 runs. The new standby gets the ID 3 again. The old node 3 still runs 25 s after its return, and neither its log nor `status` says anything of it. The new one was not disturbed.
In the control the backup has the first `member add`: the new ID is 4, and the old node exits at once. So it is if the present `added` is kept (1 run).

**Cause,** with the lines of 2acda214. The next ID comes from the restored log's list and the cluster file (`MemberList.java:105`), and a new history's first list does not move it on (`MemberTracker.java:110`). By reading, the voters answer node 3 only at its new address, so the old one hears of no later history.

**The fix that the check proposes.** Have a new history skip IDs, as it skips positions, and answer a greeting of an earlier history at the address that it came from.

**Test.** [Its case](../../verification/known-issues/bugs/restore-gives-a-members-id-again.py) is expected to fail.
