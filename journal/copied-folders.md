# Recognising a data folder that is a copy

**Problem.** Backups that were put back on a majority of rebooted hosts passed for disks that had lost power, and the stream went on from them
([loss-25](bugs/loss-25-old-copies-on-rebooted-hosts.md)). `--trust-disk` vouched for one just as blindly ([loss-22](bugs/loss-22-a-vouched-vote-skipped-the-store.md)).
Both entries said that no fix was possible, as the bytes are the same. That was a wrong guess: a file system knows more of a file than its bytes.

## What shows a copy

| evidence | `cp` to a new folder, `tar x` | `cp -a` over the folder | `rsync` over it | false alarm |
|---|---|---|---|---|
| inode alone | not if the number is used again | no | as `cp` | |
| inode and birth time of a file that never changes | yes | no | no: it skips that file | |
| inode and birth time of `ballot` and `committed` | yes | no | yes | |
| change time | yes | yes | yes | `chmod -R`, `chown -R`, a hard link |
| a file that is named after its own inode and birth time, and renamed at each start and stop | yes | yes | if the node has started or stopped since | |

Change time was rejected because container platforms may change a volume's owner at every mount, and each power loss would then need an operator. The third and
the last are both built. Each slot of a small file states the ID of the file that it was written to, so no order between files matters. The last is the *anchor*:
a backup has it under a name that the folder has since given up, so any tool must make a new file of it.

**What each gains by itself,** in the 12 cases of `CopiedFolderTest`: with neither, 10 fail. With the IDs alone, the two that overwrite files fail. With the anchor alone,
two others fail: `rsync` from a snapshot of a running node, and copies of folders that had only been formatted. `CopiedFolderIT` uses the real `cp`, `tar`, `mv`, `chmod` and `chown`.

Renaming the anchor every second was considered, for a snapshot that is written over a node that then crashed. It would make nearly every `cp` of a running node's
folder fail on a vanished file, and leave that backup with no anchor at all.

## What follows from it

Marking a copy as lost would make moving three folders to larger disks an accepted loss, with a jump. So there is a new mark, *copied*. Like *lost*, it does not help
to make the majority that a unanimous election needs, it cannot be vouched for, and rejoining clears it. Unlike *lost*, the operator can lift it, with `--moved`.
At first `--trust-disk` on a copy refused the start. That broke the documented way to move one node, which needs no trust while the others run, so the flag is now ignored with a warning.
A witness that bears the copy out lifts it too. The mark is saved before the evidence is removed; a test cuts the power at each step between.

The rules were spread over four methods of `Storage`. They are now `Standing.decide`, a pure function with a table of 44 cases. `Storage` was split into
`Startup`, `ColdRestore` and what the workers share.

In the model the two marks are one bit, and `--moved` is a step that clears it on a disk that has forgotten nothing. `file-copies` holds in 4.8 million states, and `three-file-copies` in
51 million. Without the mark (`unmarked-copy`), or with `--trust-disk` on a marked copy (`trusted-old-copy`), Spin loses an entry within a second.

**Cost.** One `statx` for each small file and one rename at a start. Nothing on a message's path.

## What no file system shows

[A later check](check-of-the-data-folder.md) found that most backups of format 1 do show.

`UnseenRollbackTest` has each as a pair of runs that differ only in whether messages were acknowledged meanwhile. The nodes that run at the end start from the same
disks and memory in both. The promises require them to go on in the first, so they go on in the second. All five losses were reproduced.

| bug | the run that must go on | the run that looks the same | mitigation |
|---|---|---|---|
| loss-25 | All hosts lose power at T. | A majority's volumes are rolled back to T block for block. So it is if the nodes ran on copies after T and return to the originals, or if the backups are of format 1 and go into empty folders. | `--from-backup`; the witness; the cold tier |
| loss-22 | A host loses power at T, and its disk is vouched for. | The same rollback, of that one volume. | the cold tier |
| loss-22 | Nodes 0 and 2 stop, and start again while node 1 is down. | Meanwhile a copy of 0 was vouched for as moved, and committed with 1. Nothing reached 0 or 2. | `--moved` says that the original will not run; `status` warns until all know |
| loss-170 | Node 0 is paused at T while 2 is down; 1 fails; 0 and 2 go on. | Node 0 commits with 1, and is rolled back to T with its memory. | `doctor` notes a hypervisor |
| loss-3 | Node 2 is behind; all lose power at T, which destroys disk 1. | Disk 0 synced more, and dropped those writes. It is then the disk that it was at T. | `committed` bounds it to 10 ms, unless that write is dropped too |

For the third, refusing ever to vouch for a copy was weighed. It closes nothing: the operator would start the absent node on an empty folder instead, and the two
old hosts are again a majority that has heard nothing.

**hang-93 was left.** Taking back the mark of a damaged log needs one more state, which every path that first writes the log must turn into *lost*. That is a change to elections, not to the start's verdict.
