# Suspects: serving, and tests that were eased

| suspicion | what was done | outcome |
|---|---|---|
| A crowd that no follower can serve starves one of its readers. | Run, on 16 seeds, watching all 40 readers. The links carry a twentieth of what they want. | [It did](bugs/slow-601-lost-repairs-hid-a-full-link.md). The test now has a floor for every reader on every seed. |
| A new standby gets less than a replay beside it. | Run, with a trace of the turns. | [It gets as much](bugs/slow-402-replays-get-unequal-turns.md). |
| The commit window shrinks without end when commits stall. | Run in the simulator. | [Only rarely](peak-audit.md#a-guess-that-the-simulator-hardly-supports). |
| Random runs miss three planted bugs: a double vote, a commit without the epoch's marker, and a resent message called refused. | Only read. | Later runs [caught the second](independent-check.md), and scripted tests hold [the first](simulator-faults.md#with-each-fix-taken-out) and [the third](simulator.md). |
| The checker excuses all that a damaged node had synced. | Only read. | Still so. A message that is really lost is caught by other rules. |
| `@OnManySeeds` excuses a lack of progress on two seeds of 16. | Each of its limits was read, and those on an amount of work were run with a floor. | No seed needed the excuse. It now ends at half of the aim (`Seeds.progress`), and three waits for a reader or a node have none. |
| `DeadSourceTest` no longer shows that its fault bites. | Run with the old lower bound. | It holds in the three cases that had it, and is back. |
| `BurstTest` went from 50 to 60 ms. | Run with 50 ms. | It fails on all 16 seeds, as [it always has](serving-a-backlog.md). No document promises that figure, so 60 stays. |

## Tests that nobody had seen fail

Each of these fixes was taken out by hand at ced06605, and its test then failed: loss-409; wrong-247, 413, 415 and 416; access-254, 255 and 424; crash-257 and 263; hang-273 and 282; other-288 and 299.
Most were taken out together, and the failures were not traced one by one.
