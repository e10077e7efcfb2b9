# An independent check of the data folder

The check covered typed small files, the migration, `tail`, recognised copies and `Standing`. It acted as an operator whose hosts and disks fail.

## Found and mended

Each test failed before its fix, and each fix mends only its own row.

| fault | what happened | fix | test |
|---|---|---|---|
| Backups from before the upgrade go into empty folders on rebooted hosts. | Silent loss. | `cp -a`, `tar` and `rsync -a` leave a file that was last written before its birth. That marks a slot without a file ID as a copy's. | `CopiedFolderTest.backupsOfFormatOneInEmptyFolders...` |
| `--moved` stays in the service files, and backups are put back later. | Silent loss. | A copy's first start refuses the flag, and records nothing. | `CopiedFolderTest.movedFlagThatWasLeft...` |
| `rm -r` and `cp -a` on ext4 without birth times. | One copy of three got its original's inodes, and passed for it. | The inode's generation number stands in for the birth time. | `CopiedFolderIT.copyThatGetsTheOriginalsInodes...` |
| Full disks of a release without `tail` are upgraded. | With up to two free blocks nobody was elected, so nothing could expire. | A spare segment becomes `tail`, but only once the log is to grow. | `MigrationTest.clusterOfTheFirstRelease...` |
| `tail` is deleted in a quiet spell, and the power fails in the next write. | The cluster did not come back on 5 seeds of 10. | An idle writer looks for the file about once a second. | `TornSectorTest...WasDeletedInAQuietSpell` |

The migration's own write changes the file's date. So `Slots` now writes a foreign ID into a copy until the start has recorded its verdict, and a test cuts the power at each step.

For `--moved`, refusing a *needless* flag was weighed. It would keep every node down after a power loss. Noting the flag in the folder would miss backups from before the move. The chosen rule costs a move of most folders one more restart.

## Left

- If `tail` is deleted less than a second or two before a write, that one write is unprotected. Closing this takes a system call before every write.
- A full disk with no `tail`, no expired file and no spare waits for 8 KiB, and warns.
- A file system that gives out new inode numbers at each mount makes every reboot look like a copy. That is safe, but needs `--moved` after a total power loss. This was read, not run.

## What held on real processes

Three nodes of each of the four releases ran on ext4. The file system was filled to the last byte, and the nodes were killed and upgraded one at a time, with messages published after each.
All 6,200 or 6,300 acknowledged messages were at their positions, and each release then refused the folder. With two new nodes and one of 8b953cb nothing was sequenced until the third was upgraded, probably because that release's witness has another layout.
Backups from before the upgrade were then put back, and all twelve were recognised. A remount with the witnesses gone looked like no copy on ext4, on ext4 without birth times, or on overlayfs.

## Were the changed tests as strict?

| test | verdict |
|---|---|
| `IdentityTest`, deleted | Nearly. `MigrationTest` compared the migrated vote only with what the same reader made of the old one. `voteIsKeptThroughTheMigration` restores that check. |
| `VerifyIT.ballotOfTheFirstReleaseIsSound`, deleted | Stricter: `ReleasedClustersIT` verifies that release's real folders. |
| `DiskEvidenceTest` | As strict. Its two expected failures are in `UnseenRollbackTest`, with the same steps. |
| `SlotsTest`, `TornSectorTest` | Stricter. The old cases keep their assertions. |
| the audit's `behind-the-cold-tier` | As strict: without `--moved` it would not reach the cold tier's check. It now also demands that the backups are recognised. |
| the simulator's restores | Half are now file copies, so a sweep has half as many of the harder kind. No check is weaker. |
| `@OnManySeeds` | No limit, load or duration changed, except `FairShareTest`'s 72%, which is 75% again. A limit may now be missed on the first seed if seven in eight meet it. The four lower shares are listed as known issues; that of `SlowSequencerTest`, one in 16, guards almost nothing. |

This check changed four tests itself. `TornSectorTest`'s case of a `tail` that cannot be made now removes the spares too, or the file would be made. The test of uncertain timestamps turns the hosts off,
as a restart no longer makes them trail. `StandingTest` and `UnseenRollbackTest` give `--moved` at a copy's second start. No assertion was eased.
