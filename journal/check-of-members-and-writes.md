# An independent check of members, whole-block writes, fail-over and multicast

The check read the new code for a lost, moved or doubled message, and scripted each suspicion. Each test in the first table was seen to fail before its fix.

## What broke

| fault | fix | test |
|---|---|---|
| **A minority elected a second leader.** A voter that is far behind drops its log and keeps its standing. The list of members went with the log. After a restart, that voter elected a removed node, and two such voters of five elected each other as a majority of the three founders. | The ballot file records where the dropped log ended. The node votes for no shorter log, and does not stand with one. | `DroppedLogTest`; `members-drop` and `members-forgets` in the model |
| While that log was empty, the witness knew of no log, so a backup from before the change passed for the current disk. | The witness holds the dropped log's end too. | `DroppedLogTest` |
| After a total power loss in mid-removal, the election waited for the dead node, and `--accept-loss` said that the cluster could go on. | Both now ask for the same nodes. `status` still says that every node is up; the manual says what to do. | `LossAfterRemovalTest` |
| A killed node could release its folder's lock while a polled write was under way. Only a process's last thread waits for that write, and it may be a [lifeline's](death-notices.md), whose descriptor table lacked the lock. | The folder is locked before the lifelines start. | `DeathNoticeIT`. It checks who holds the lock; the late write itself was not reproduced. |
| A node that was still recovering after two seconds sent beacons to its multicast group. They hold no bytes of the stream. One of 300 random seeds showed it. | A node that has published nothing sends none. | `MulticastTest` |

Each of these lay between two features that were sound alone. A dropped log was safe because a majority holds more, but that argument assumes one list of voters. The model of members had no step that drops a log.
With a cold tier, the false leader stopped itself as soon as it had won. Without one, nothing stopped it.

Other fixes for the first fault were weighed, and not built:

- *Save the committed list in a file.* The node may have acknowledged a list without knowing that it is committed, and would then go back to the one before.
- *Give up standing with the log.* That is safe, but three nodes would then not survive their leader's death during any fresh copy.

A log that has no list of members is dropped as before, with no extra write.

One limit was found by argument and has no fix. A removed node that returns on its old folder, with enough restored disks, is a unanimous old list. That is now a stated assumption.

## The checkers that had been changed

| checker | verdict |
|---|---|
| `Holder.wasRobbedOf` | The change was needed, as a drive may lose a cut batch's first write before the second is made. But it also joined a front from one process or disk to a rest from a later one, which no correct node writes. Both parts must now come from one process (`HolderTest`). |
| `Chronicle`, `Elections`, `Clocks` | With fixed members they are exactly as strict as before. With changes they accepted a majority of any list that had been *asked for*, even one that the leader refused. A list now counts only once a node has had it (`CheckerTest`). `Clocks` still accepts any earlier list, because timestamps never go back. |
| `Aftermath` | It skips its trial of a bare majority while a change is asked for and not committed. That affects only runs that change members, and was left. |
| Filters for 40% of the random readers | Such a reader is held to the exact sequence of what passes its filter, and the final replays have no filter. The oracle uses the product's own `Filter.passes`. |

## What held

These were read closely. Only the first got a new test.

- **Failed polled writes.** After EIO, ENOSPC or EDQUOT the writer throws and nothing more is durable, and a short write is completed first (`FailedPolledWriteTest`, through the real kernel). Whether a device honours `RWF_DSYNC` was not tested.
- **Whole blocks.** A write that starts inside a block still waits for that block's copy. A stale copy is used only if it joins the log at the break. The term buffers keep the term of the durable position, and nothing is appended until a truncation has settled.
- **Even numbers of voters, and slots that are used again.** Commits, votes, admissions, leases, stamps and expiry all count through `Membership`. A slot's next tenant has no standing until it has a higher admission number.
- **The answer without a probe.** It states where an earlier epoch ends in the leader's log, which cannot change within the leader's epoch. A death notice only starts a pre-vote.
- **Runs of messages.** A repeat's flag is part of the type that the loop tests, so repeats, twins, openings and revocations all end a run. A run never leaves its batch, and so never crosses a checkpoint.
- **Tags and multicast.** The flag for a digest's tag is itself under the tag, and a group key is for one history of one stream. A relay can forge another relay's stream, because they share that key.

## Seeds that still fail

At f4034a83, a sweep from seed 6000000 was stopped after about 7,300 seeds. Four failed, none with a lost or changed message.

- In 6003674 and 6006693, node 1 has been removed, and all remaining voters stay recovering with no leader (hang-183). They had [two causes](members.md#two-elections-that-nobody-could-win).
- In 6005483 and 6007413, a subscriber is told that it fell behind at a message that is 3 or 44 ms old (wrong-182). In both, the last two leaders were elected within 60 ms of each other.
  It has since been [traced and mended](commit-times-in-the-log.md#a-gaps-length-is-often-known).
