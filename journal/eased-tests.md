# Eased tests, and what became of each

A review of 0.2.0 listed the tests and checkers that had been made less strict. An independent check, which had written none of them, put each strict form back unless it was wrong.
[An earlier pass](suspects-serve.md) settled `Homecoming`, `SecondSiteTest`, `DeadSourceTest`, `FullLeaderTest`, `BurstTest` and the floor on progress.

## Strict again

| what was eased | now | result |
|---|---|---|
| `@OnManySeeds` let any two seeds miss a limit, where one given seed had had to pass. | That seed, the fixture's default, must pass too. | On it, every case passes but the known issues'. The guard of slow-5 alone still excuses it, beside its expected failure. |
| `Aftermath` tried no bare majority while a change of members was open. | It picks a minimal set that is a majority of each list. | It holds. |
| `Clocks` accepted any earlier list of voters, with their clocks as they are now. | A list counts only as its clocks were while it was in force. | It holds. A first form allowed only the present voters, and failed on seed 454 at a promotion. That form was wrong, as timestamps go on from the last one. |
| The simulator killed each reader of a removed node at once. | The reader must first be told that it has no source. | It holds. We also tried demanding the error that the node has left. A reader that knew only the founders, all of them removed, had nobody to ask, as in hang-656. |
| `Aftermath` asked only for a time that had come. | It asks for 100 ms beyond the slowest clock, unless the timestamps are further ahead. | It holds. |
| Expiry's rate was timed in one burst, or with no uploads. | `ManySegmentsTest` uploads and expires four segments a second for two minutes, at 50 ms a call. | It passes, and fails if the store deletes only three a second. The store is simulated, so this does not time the S3 adapter. |
| The peak's audit left the default settings and its budget of 3 GiB, and verified only 5 s. | `peak-defaults` has all three again. | **It has not been run at 2M since,** and is expected to fail there as slow-14. One run at 10,000 a second, at a load of over 150 on 32 cores, lost nothing. But a message waited 5.1 s, and the nodes were not level within 30 s, so it never reached `verify`. That was not traced. |

With the stricter checks, seeds 1 to 2,000 pass, and so do those that once failed. So does 810109774, whose cause was [slow-402](bugs/slow-402-replays-get-unequal-turns.md).
In a sweep of 600 more, every run changed its members, tried a bare majority and restored only snapshots; 197 tried it during an open change. One found [slow-790](bugs/slow-790-expiry-waited-for-a-hopeless-copy.md), and one had the reader above.

## The old form was wrong

| test | how it was judged | why |
|---|---|---|
| `ListOfStoresTest` | Run in its old form, which fails. | It forbade a refusal at the instant of the store's return, while the disks were still full. That refusal is promised. |
| `EmptyStandingTest` | Run in its old form, which fails. | Its script needs one follower to stand first. Another does, so it never reaches what it checks. |
| `RejoinScenarioTest` | Run in its old form, which passes today. | A synced copy equals a moving commit only if that happens to pause. |
| `ColdRotTest` | Run in its old form, which passes today. | Whether 300 messages fit depends on the markers among them, and one that does not fit must time out. |
| `CurrentSourceTest` | Read. | It runs at the old size too. At 400 bytes nothing gets through, so a whole replay shows that the reader left. The old form checked no more. |
| `Reading` and a tied reader | Read. | It demanded "expired" for messages that a voter still kept, which is a wrong answer. |
| `Holder` and a batch of two writes | Read. | It blamed a node that had synced every byte. |
| `Aftermath` and a node whose disk call has just failed | Read. | Such a node must stop, so it is no part of a sound majority. |
| `Aftermath` and a removal that nobody was told of | Read. | Electing without that node [can lose data](members.md#two-elections-that-nobody-could-win). |
| `Aftermath` and gateways on hosts that are cut off | Read. | Nothing is promised to a gateway that cannot reach the leader. Those on other hosts must be served. |
| `StoreIdentityTest`, a founding without its store | Read. | It never passed. `format` founds another stream, whose positions start at 0, and its ID keeps the two apart. |
| `Disaster` answers a restore's question | Read. | A restore cannot tell a drill's history from a real one, and must ask. `StoreHandOverTest` has both answers. |
| `SoupBinTcpIT`, the paused relay | Read. | The login and the standby's opening reached the leader together, and either may then win. A relay cannot know how old a login is. |
| `BenchIT` | Read. | Its workload gives about 185 samples, so 200 was out of reach. |
| `FeedBalancerTest`, `MulticastIT` | Read. | The first had not allowed for a datagram that straggles for 2 s. The second's wait is patience for a process, and no limit. |
| `WarmFollowerIT` | Read. | Below 16 cores a node does not rehearse by default. |
| The audit's wait for a service | Read. | The old form took 4 s of silence for the end. The limit was 60 s in both, and every output is still demanded. |

## No looser, by reading

- **Holds of a worker.** One in five holds none, but a given worker of ten is now held by 15% of them, where it was 10%.
- **Restores from copies of files.** They are a second kind of fault, with code of its own. The sweep above had only snapshots, as before.
- **`FullLinkTest`, `FairShareTest`, `IdleLinkTest`.** The first two have their old forms, unchanged, as slow-1 and slow-2. The third has the usual share again.
- **`FollowerClockAheadTest` and a case of `IdleLinkTest`** lost `@KnownIssue` and kept their assertions. `HostNamesTest` and `HostNamesIT` changed a capital letter, and `RevocationTest` a name.
- **The engine with no snapshot** is in `ExamplesIT`.
- **`ops/drill`** does bound its waits. Every timed step demands that all messages are sequenced, and `pub` gives one up after 5 s.
- **The audit on under 8 cores** says that it does not count. Tests that need root, gcc, namespaces or AIO are reported as skipped without them.

## Still weaker than we would like

- `CommitHistory` takes a node's word for a gap after a restart. Its old form judged by timestamps, which the nodes no longer use. Only scripted tests would catch a needless gap.
- The checker excuses all that a damaged node had synced, wherever the damage is. Random runs miss some planted bugs, which scripted tests hold.
- Seeds other than the default may still miss a limit of speed, one time in eight.
- The expected failures that became [assumptions](assumptions.md) were not judged again, after two independent readings. Nor were [the eight older cases that were called outdated](check-of-the-release.md#old-cases) run again.
- Two benchmarks were eased, and were not measured again. The manual lists the pause that fan-out's warm-up hides, and gives no figure for the service.
- [The audit's page](../verification/audit/README.md#promised-but-not-checked-here) lists what it does not check.

## Later changes

| change | verdict |
|---|---|
| `FixGatewayIT`, in 59b2c51a and 517cfbc9 | Stricter. Its fixture moved to `FixVenue`, no case or assertion went, and four more orders must be rejected. |
| `SerialWriteFilterTest` lost a case | As strict. The case went with its class. It overlapped two threads' writes, and now only a session's own thread writes to its socket. |
| `FullLeaderTest`, `FixSessionIT` | Stricter. The first must gain within 7 s, not 10. |
| `InterruptedLossTest`, `UnequalDisksTest`, `FormatOneFolder`, `PlainClient` | As strict. Code moved into methods, unchanged. |
| The audit's clients have sessions of their own again | That is the old form. |
| A case of `ManualExpiryTest` became an expected failure | Its assertions are the same. Its fix was undone, and wrong-632 was listed again. |
| `SealsIT` forges a seal in a test of its own | A sound replacement. Forging just after a repair is no longer tested. |
| The simulator waited again once it had ended a lasting fault | Eased, and so [undone](bugs/other-843-the-simulators-failing-seeds.md). |
| A case of `SecondSiteTest` became an expected failure | Not as strict. Its limit, load and seed are the same, but CI requires less, and the system was not fixed; see [slow-693](bugs/slow-693-a-lossy-link-keeps-a-standby-behind.md). |
