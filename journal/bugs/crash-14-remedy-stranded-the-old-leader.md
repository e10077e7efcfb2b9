# crash-14: the `expire_by_size` remedy stranded the old leader

**Found by** an independent check of 9013643, which followed the runbook for full disks while a gateway went on sending.

**How it showed.** The node that was restarted last exited with "No space left on device", and did so again at every start with the new settings.

**Cause and fix.** As in [crash-1](crash-1-full-disks-killed-followers.md), but without a cold tier: a follower now waits at the end of its disk, and a recovering node expires by what it knows to be committed.

**Test.** `FullDiskScenarioTest.recoveringNodeWithAFullDiskExpiresBySize`.

**Cost.** None beyond that fix's.
