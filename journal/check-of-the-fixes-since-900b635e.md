# An independent check of the fixes since 900b635e

A reader who wrote none of it read every change to the product and to its tests, most of them before they landed. Suspicions were tried in the simulator, on one seed each. No real cluster ran.

## What it found

| finding | how it was shown | outcome |
|---|---|---|
| **Withholding never ended.** If a lock kept objects below [an order of 0.2.0](bugs/other-930-an-earlier-releases-order.md), every replay from the start waited for good, even after the raise and a new order. | Simulated: no message in 60 s. With the same order from 0.3.0, the replay ran. | Fixed in 0e3fab26 |
| **A fork still deleted the true stream's objects.** Two of its three disks were new, and their answers ended [the poll](bugs/loss-990-a-fork-expired-the-true-streams-objects.md) before the third voter was heard. | Simulated: 22 of 55 objects went with that voter 80 ms away, and none at 0 or 20 ms. | Fixed in 0594ab4a |
| The same, once the only voter with the fork's seals had stopped. The manual said that such objects stay. | Simulated: 22 of 55 | Fixed in d7a05a8f, which replaced the poll by a walk along the chain of seals. All four cases then kept 55 of 55. |
| That walk stops at a missing index if no node has its seal, as after a restore, and all expiry then waits. Its draft also let one hung store stall another's tail, and paused too often. | Reading, and then its author's tests | The last two were mended before it landed. The first is its price, and is listed as hang-991. |
| With a cold tier, a wiped voter or a new standby serves what is withheld until it has compared its log with a peer's. | Simulated: waiting readers got 175 and 390 of 904 messages, and none without a cold tier. | Listed as other-930, with an expected failure |
| A node of 0.2.0 marks no answer to a probe, so one slow handshake would have slowed [a session's probes](asking-a-slow-node.md) for good. | Reading | Fixed in f650f826 |
| The changelog did not call the early notice a weaker limit. | Reading | It does now. |

**What it missed.** A new standby could not catch up beside a leader that withheld. The reader had taken a standby for a voter, as both have the nodes' key, and so thought that it was served. The audit found the hang on real processes.

## Suspicions that came to nothing

| suspicion | result |
|---|---|
| The check before deletion holds expiry up after a restore. | Simulated, with the poll and with the walk: while the store was whole, an order was carried out after the loss of every disk, also with two stores or a node down, and after each disk was replaced in turn. A history that was not handed the store kept what it had inherited, as before. |
| Withholding also hangs a replay if the order reaches into memory. | Simulated with 4 and 16 terms: the replay ran. |
| A wrapper between the guard and a folder store drops the pin. | Only `StallBreaker` lies there, and it passes the pin on. No node opens a store as a tool. |
| The bit for the raise leaks into a generation, a resume code or an older client. | Every reader of a ticket masks it, and version 9 admits no client of 0.2.0. Another check found that a client of 900b635e, which was never released, is falsely told that it is fenced. |
| A snapshot misnumbers outputs after a kept one, as the twin did. | It takes the count of matched outputs, which includes those. |
| `promote` refuses a key for the inputs that used to work. | A promoted copy always opened a twin on that cluster, to ask for the time. |
| A reader that waits for the verdict on an expiry is never told of an outage. | Its wait pauses only while a node that has a leader answers. |
| The new flag in a piece means something to 0.2.0. | That release neither sets nor tests that bit. |
| Tags in objects' names break 0.2.0, or leave a test damaging nothing. | That release derives the name from the index, and takes the uploader modulo 100. The two tests that built a name were mended with the change. |
| The refactorings for [the size of core](the-size-of-core.md) changed behaviour. | None was seen. |

The rule that [a 403 proves nothing](nothing-dropped-without-a-word.md) had no independent check on record. With the old behaviour put back, `S3StoreTest.segmentStaysWhileTheStoreRefusesToDescribeIt` fails.
In that run, on two busy cores, `deletionKeepsUpWithTwiceThePeak...` failed too, though it meets no 403. It passed on the true code a moment later.

## Changed tests

| test | change | verdict |
|---|---|---|
| `LoggedExpiryTest.upgradedLeaderThatMissed...` | It is no longer expected to fail. | Stricter |
| `ExpiryUpgradeIT` | Three more assertions | Stricter |
| slow-5's expected failure | It also asks for nine tenths in the first second, which its row already named. The guard beside it is unchanged. | Stricter |
| The audit's `only_the_present_holder_is_replaced` | Its first form failed, as it expected a resume from a holder that was asked for after a restore but had opened before it. | Justified: the manual says that no resume crosses a loss. That case must now be refused, and the others are as strict. |
| `LoggedExpiryTest.newStandbyCatchesUp...` | Its first form failed, and its readers then began a second later. The audit's `expiry-in-an-upgrade` also waits for the standby. | Looser, until 8a031488 put the first form back as an expected failure |
| `TwinAfterLossTest.keptOutputThatOvertakes...` | It stops polling at the first match, since the held twin is now replaced. | As strict about the log. It no longer reaches the twin's own rule for an overtaken run, as that twin is closed first. |
| Every test of real processes | Its programs got a class archive, which the launcher does not ship. | Looser, until d358fee0 took it from those that run as in production |
| Those that do not run as in production | Their nodes use the serial collector and a class archive. | The same assertions, further from production. Accepted, as the others keep the launcher's flags. |
| The simulator's `Bucket` | A pinned call fails once its mount has gone. | As strict. It models a forced unmount; `FolderStoreTest` has the lazy one. |
| `ListOfStoresTest.foundingGoesOn...` | Its write now fails, and does not land in the bare mount point. | As strict |
| `Chronicle.isOffloaded` | The same test of the same batches, newest first | As strict |
| `.ci/run` | Two halves side by side | As strict: each module's tests are in one half, and no `*IT` lies outside `cli`. |
| `FencingTest`, `RollbackBesideGatewayTest`, `PlainClient`, `PublisherNameTest`, `ResumptionTest`, `FeedBalancerIT`, `UdpPipeTest`, `CDriver` | A new argument, counter or constant | As strict |
| `ExpiryBesideForkTest`, `SoupNumbersIT`, `KeyChangesIT`, `AgentStoreIT`, the audit's `expiry-stays` and `holders-in-an-upgrade` | Steps moved unchanged to a helper | As strict |
| `FixGatewayIT.restartAfterAReset...` | It failed in a full run, and now waits until the trader has confirmed the report. | As strict; the test was wrong. The report came again with PossResend, as the manual says of one that is unconfirmed at a reset. A confirmed one that came again would still fail it. |
| `ClientIT`, `VerbsIT` | One failed in that run, and their tests now run in turn. | As strict. They share a cluster, and the one that failed reads a message for each poll, so others' messages outlast its minute. |
| `ListOfStoresIT.messageThatIsChanged...` | It failed in that run, before any fault, and now runs as in production. | The same assertions, but at a higher priority. The failure was put down to load, without proof. |
| `DeletionScenarioTest`, `ExpiryScenarioTest` | They find an object's name in the store. | As strict. They would otherwise have damaged nothing. |
| `bench`'s `fell_behind_undisturbed` | A fault excuses a fall only while it is felt. | Stricter |
| The audit's `group-endings` | Its limited key and one client ID changed before it landed. | New, and it compares each member's exact part. |

None of the three failures in that full run was reproduced; the verdicts rest on its log and on reading.

The new tests assert what their names say, with these limits. `SlowLanesTest` runs seeds 1 to 4, and its journal entry says that seed 12 fails before its fault.
`GroupLayoutTest` holds the offsets of fields, and not slow-893's symptom. The audit's `generations_rise` excuses IDs that were freed before the raise, which is the limit below.

## Is any loss or wrong answer left?

None is known inside the assumptions, in a cluster at version 9. These remain, and each is stated in the manual.

| what | when | why it is not mended |
|---|---|---|
| A resume fences a later holder of a freed ID, once in 524,288 times. | Before the raise to version 9 | It is 0.2.0's rule. Promise 3 was narrowed to say so, which is no fix. |
| A SoupBinTCP name can match a later session. | Beyond [its bound](../docs/internals/soupbintcp.md#taking-over) | Ten characters hold no more. |
| Expired messages are served, or a replay of them waits (other-930). | While an order of 0.2.0 is in no log | A node would have to refuse every replay until it had heard a majority. |
| A fork's order deletes the shared part, from the cold tier and from a full node. | After an unannounced rollback | The order is in the deleting node's own log, or meets the one exception for a full disk. |
| It can still take [a few true objects](bugs/loss-990-a-fork-expired-the-true-streams-objects.md#what-no-rule-can-keep): from a bucket that is swapped in the middle of a batch, by a tag that matches by chance, or of 0.2.0 with no index. | The same | A bucket has no conditional deletion. These are reasoned, and not tested. |

The walk and the tags came last, and were read twice in a quarter of an hour. They change a stored name and every deletion, so they deserve the next check's first look.
