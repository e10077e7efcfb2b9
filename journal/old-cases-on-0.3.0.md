# The earlier bugs' cases, the model and the release, on 0.3.0

**Question.** Has work on 0.3.0 brought back a bug of an earlier release, and does the release open what those stored? An independent check ran what follows, on a host whose load was mostly between 100 and 250.

**Answer.** It found no regression, and everything opened whole. It found one fault in `ops/drill`, and two gaps in the changelog. [A second sitting](#the-second-sitting) ran the cases that were left, and they all hold.

## The cases

Each case is a script that once showed a bug on real processes. They ran a few at a time, those about losses and wrong answers first, on fed69beb5, 482e8d9be or edc19002c. Their controls were not run.

| cases of the bugs of | there are | run | hold, some after the changes below | show what the changelog announces |
|---|--:|--:|--:|--:|
| f74c9c26 | 13 | 12 | 12 | |
| 2467017b | 124 | 103 | 102 | 1 |
| 9013643 | 168 | 57 | 55 | 2 |

The keys that they make were given `--write all`, and a call of `Host`'s constructor got its new arguments, as the changelog asks. The case about resume codes was ported to `Holder`.

| case | what it showed | verdict |
|---|---|---|
| `false-fell-behind` | After its source had been paused for 300 ms, a subscriber was told that a message of 97 ms was 397 ms old. | Outdated by "A notice of falling behind may now be early". That line named only the network's delay, and now names [the pause](never-late.md#a-follower) too. |
| `known-2.2-long-message-ends-soup-readers` | A session ends at a message of 64 KiB, and names the number to log in at. | Outdated by "A SoupBinTCP session ends at a message that no packet can hold". |
| `fenced-retry-stays-unknown` | A fenced gateway's retries of free numbers stay unknown. | Outdated since 0.2.0, by "An ended gateway's retry of a free number stays *unknown*". |
| `fix-reset-logon-stops-the-gateway` | No verdict, as it counted more reports than orders. | Outdated by the fix for "A logon with ResetSeqNumFlag lost reports". Its counterparty answers no TestRequest, so earlier reports came again, all with PossResend. It holds when it counts each round's own. |
| `lost-history-object`, `leftover-flag-gives-up-survivor` | No verdict, as a second loss was not accepted. | Outdated by "An `--accept-loss` that has served is ignored until the node has run once without it". Both hold with such a run. |
| `fix-drops-reports-after-format`, `fix-order-vanishes-after-long-outage`, `shorter-gateway-timeout-silences-live-gateways` | Once each, no verdict, as a new cluster did not start. The nodes' logs were not kept. | **Not explained.** Each held in another run. The test suite, which takes ports from the same range, was running at about those times, so we suspect a taken port. A loop that kept the logs then founded 24 clusters with no failure. |

**Not run then,** for lack of time: 111 cases of 9013643, and 21 of 2467017b that are neither losses nor wrong answers. `retries-outlive-an-outage` needs the whole machine at the peak.
Only 26 runs were on edc19002c, among them four repeats for late changes to silent gateways and host names. No case or power cut saw 4be977e8d, which narrows when the second thread reserves files.

## The second sitting

These ran two at a time, on a host whose load was between 30 and 160, with the same changes to their keys, and without their controls. The build was replaced as main moved on, so a case that was running then may have met both.

| cases of the bugs of | builds | run | hold |
|---|---|--:|--:|
| 9013643: the 111 that were left | 900b635e2, 534a4beba, 59817a5db | 111 | 111 |
| 9013643: two about bare mount points again, as folder stores had changed | 59817a5db | 2 | 2 |
| 2467017b: those that are neither losses nor wrong answers | 59817a5db, f650f8262 | 65 | 65, four after the changes below |

The first sitting had not kept the names of its 21 unrun cases of 2467017b. They are among 65, so all of those were run. Of the 305, only `retries-outlive-an-outage` has now never run on 0.3.0.
Two cases hold although their rows stay among the known issues, other-297 and hang-274, whose own tests are harder. A case that starts a program with `examples/java.args` used the client of 900b635e2.

| case | what it showed | verdict |
|---|---|---|
| `disaster-steps-are-refused` | No verdict, as it reads two pages that have been joined into docs/recovery.md. | It holds when it reads that page. |
| `hold-on-an-index-loses-its-data` | No verdict, as nothing was deleted from its bucket. | We suspected the new check before deletions, but 900b635e2 did the same. Nodes now ask for locks with HEAD, which the case's stand-in for S3 lacked, and they rightly kept the objects and warned. It holds once the stand-in answers HEAD. |
| `fix-wrong-password-logs-on`, `fix-password-in-the-log` | No verdict, as the check's copy lacked the FIX engine's jars. | Both hold with them. |
| `clock-step-stops-timers`, of f74c9c26, tried ahead of [the repeat](check-of-0.3.0-repeated.md) | A service's only copy was told at its start that a newer publisher had its ID. | The check's mistake, though it looked like a false fence. The client was of 900b635e2, which was never released, and read the tickets' new bit as part of a generation. It failed twice so, and holds with the nodes' own build. |

## The rest

| check | commit | result |
|---|---|---|
| The model's 125 small configurations | fed69beb5, edc19002c | Each had its stated outcome. The model did not change between them. |
| `./kestrel dev`, the README's commands, the leader's death, and `./kestrel demo`, in a fresh clone | fed69beb5 | All worked. `mvn verify` was not part of this check. |
| The same from the tarball, with the checkout and Maven hidden | fed69beb5 | All worked. |
| What real builds of 6fb37ca6, 2467017b and f74c9c26 had stored | fed69beb5; f74c9c26's also on edc19002c | Each wrote 5,301 messages through a cold store until the first segments had left the disks, and was killed. The tarball served all of them from each node, before and after `raise-version`. It also restored from the store alone, and from the two later builds' backups. Each time retries were duplicates, a revoked key stayed out, and `verify` passed. |
| `ops/drill`, with the tarball | fed69beb5 | Every acknowledged message was in place after each step. |
| `ops/drill`, from f74c9c26's tarball to the new jar | fed69beb5 | All of 3.6 million messages were acknowledged and in place, through an upgrade, a way back, another upgrade and the raise. |
| [Power cuts](power-cuts-with-expiry.md) | fed69beb5, edc19002c | Nothing was lost. |

**The drill could not do the upgrade that CONTRIBUTING.md asks for.** By reading, it ran today's procedures with the earlier release, which lacks `backup --snapshots`. It also skipped the first `raise-version`, and kept a gateway that the second shuts out.
It had suited only the stand-in for the next release. It now does the upgrade alone when it is given a jar, by the runbook's steps, so a release needs two runs.

## Two tests that had shrunk

| test | verdict |
|---|---|
| `RollingUpgradeIT` | As strict. A method moved unchanged to `ProcessCluster`. The first raise is needless, as a new cluster has the newest version, and the test still asserts which version it starts from. |
| `RevocationAfterLossTest` | As strict. Its forged datagrams are now encrypted. A test that expects nothing to happen would pass on an unreadable one, so we took the check of the proof out of `NodeAuth`, and then the check for answers. Each made its test fail. |
