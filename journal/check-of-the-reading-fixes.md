# An independent check of the fixes of groups, notices and `OutputReader`

The check read these fixes at 3ffd01de8, and tried them for half an hour on real processes:

- groups: wrong-1017, wrong-1024, hang-1063 and hang-1065 to hang-1069;
- notices and ages: wrong-1019, other-888, hang-1078, other-1094, wrong-1311 to wrong-1313 and wrong-1315;
- `OutputReader`: wrong-1020 and wrong-1025.

The host's load was between 125 and 400 on 32 cores, so nothing here judges speed. Each find was repeated, passed without its trigger, and did not show on 0.3.0 (2acda214).

## What it found

All three came with the fixes, and are mended.

| bug | what happened |
|---|---|
| [wrong-1350](bugs/wrong-1350-a-live-reader-repeated-old-outputs.md) | An `OutputReader` from `LIVE` that started before rebooted nodes was given old outputs. |
| [wrong-1351](bugs/wrong-1351-a-new-subscriber-was-told-of-a-loss.md) | A new subscriber that polled every 300 ms was told that it had lost its source. |
| [other-1352](bugs/other-1352-a-dead-relay-let-a-live-start-use-udp.md) | A killed relay's file let a live start with `Via.SHM` read over UDP. |

## What held

| run | result |
|---|---|
| Groups and lone subscribers on a node's host, a relay's host and a remote one. Members joined from every kind of start, blocked, threw, stepped aside and rejoined. Nodes and relays were killed and paused, and readers paused. 70 s, 13 faults. | 11 million deliveries matched one plain reader. None was skipped, repeated, changed or stale without a notice. |
| The same with 150 members a group, 3% of datagrams lost, and expiry by size. 80 s, 16 faults. | So did 10 million. One member's place expired, and it was told. |
| The same with 4% lost and no other fault. 40 s. | So did 1.5 million. |
| A quiet stream read through a chain of two relays, with `election_timeout` at 3 s. | No false notice but wrong-1351. |
| The same at 500 ms, with relays that delay by 100 ms and a reader that delays by 150 ms. | No notice. |
| An `OutputReader` from `LIVE`: first polled 9 MB late; first polled after all nodes were killed and restarted; made before nodes that restarted without a reboot; made after an accepted loss. | No output was skipped, and no old one given. |

The fixes for C, SoupBinTCP, sweeps' ages, hang-1078 and wrong-1025 were only read. The reading showed no fault.

## The tests that those commits changed

| test | change | verdict |
|---|---|---|
| `BehindByAgeTest` | The slow poller keeps its two cases at 4 s, and gains three at 7 and 9 s. | Stricter. |
| `GroupTest`, `SweepTest`, `UnservedReaderTest`, `EarlyOutputTest`, `GroupWaitTest` | Cases were added. | As strict. |
| `GroupHandlersIT`, new in this release | It compares after the group has closed, and not after each member. | As strict, and it now sees a late call too. |
| `RandomMember`, new in this release | A member that had blocked is owed everything again once it is released. | Stricter. |
| `CQuietSubscriberIT`, new in this release | Its set-up is shared with a new case. No assertion changed. | As strict. |

## Leads

- With 4% of datagrams lost, members are often told that they have no source. On a relay's host there were 386 such notices in 40 s, against 80 on 0.3.0; on a remote one, 669 against 628. That is one run of each, side by side on the loaded host, and before the fix of wrong-1351.
- A crowd that gets a new reader inherits the longest wait of its members. So one member that lacks a source may have the others told too.
- `LiveStart` measures its wait by a clock that does not count sleep, and compares that with ages and stamps that do. A host that sleeps between a reader's creation and its first poll may skip outputs.
- A restarted node gives what it cannot date an age of one and a half times `behind_after`. The longer that setting, the wider the window in which a late first poll skips outputs, as wrong-1020's entry admits.
- A key that may read none of the recent messages makes `LiveStart` search back 4 GB for each second that it waited. No output is handed over meanwhile.
- `CausalClock` keeps 64 exchanges. A reader whose source's confirmations are over about 1.3 s old may hear of them only in bursts, and be told of a loss between those.
