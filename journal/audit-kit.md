# The independent check moves into the repository

[verification/audit](../verification/audit/README.md) repeats an independent check with one command. It has 25 scenarios and 62 rules, with at least one rule for
each promise. It was written on 2027-01-05 from the documents, the command line and the public client API, without reading the server or its tests.
Its README lists what is promised, which rule checks it, and what is left out. The largest omission is the sync itself, because a killed process loses no writes.

A run takes 5.5 to 7 minutes on a shared machine of 32 cores, and 25 minutes on two. Sampled every 5 s, it never had 1 GB on the disk.

## Results

**On 8b953cb, 32 rules held and 30 failed. On 3533ca3, 60 held, and the two known limits failed.** Every failure on 8b953cb but those two belongs to a fault
that the reviews had found, so those rules are shown to fail on real code as well as on doctored records. Three full runs on 8b953cb gave Kestrel the same verdict on every rule
that they shared; one had its nodes on three given hosts, which were network namespaces. The table has the last of them.

| promise | rule | 8b953cb | 3533ca3 |
|---|---|---|---|
| 1 | An acknowledged message is at its position | **3,347 lost** to a returning host; **2,716** and **2,864** to a longer and a shorter member list | 899,608 acknowledgments |
| 1 | An epoch has one leader | 57 epochs | 55 |
| 1 | Nodes with another member list never lead; they say why | **both failed,** in both cases | held |
| 1 | With a majority of disks empty nothing leads; `status` names `--accept-loss` | **both failed,** in all 3 cases | held |
| 1 | `status` advises no second empty folder without a warning | **failed** | held |
| 1 | Behind the cold tier, `format` refuses; service stops; `verify` fails | **all three failed** | held; see finding 3 |
| 1 | `--accept-loss` keeps the longest copy; logs the loss; keeps an old disk out | **all three failed:** there was no such flag | 33,937 messages kept; see finding 2 |
| 1 | A needless `--accept-loss` loses nothing | held, but only because the flag was unknown | 7,030 kept |
| 2 | Readers agree; they reach the end | **both failed,** in the three scenarios that lost messages | 6,050,082 deliveries to 87 readers |
| 2 | Positions and time rise; `verify` agrees; an expired position is an error | 742,523 messages; 15 clusters; held | 896,640; 15; held |
| 2 | Timestamps recover from a wrong clock | **8,404 of 8,404 were 40 days off** | none was off |
| 2 | No lost position is used again; a reader at one is told; so is a live reader | **all three failed:** no flag | held, for 9 positions |
| 3 | Once and in order; a retry is a duplicate | 742,523 messages; 4,163 retries | 896,640; 2,991 |
| 3 | Conflicts; fences; twins; numbers that have expired | held | held |
| 3 | A new gateway, and a running one, are told of a loss | **both failed:** no flag | held |
| 4 | A subscriber that falls out of memory is told | within 0.03 s of waking | 0.02 s |
| 4 | So is one that stops for 10 s in light traffic | **it was not** | 0.01 s |
| 4 | A stopped subscriber slows nobody | a median of 1.4 ms, as without it | 1.4 against 1.7 |
| 4 | On full links, readers leave a runaway its rate | 104% | 101% |
| 4 | On full links, readers leave publishers their p99 (known limit) | **19.9 ms against 3.2** beside replays; 4.0 against 2.5 beside live readers | **16.4 and 16.9 against 3.9** |
| 5 | One outcome, promptly | the slowest took 5.0 s of 5 | 5.0 s |
| 5 | Refused is absent; service resumes within 10 s | **both failed,** in the three scenarios that lost messages | 2,318 refusals; 2.6 s |
| 5 | Nothing is sequenced without a majority | **3,658 and 3,755 were,** under the other member lists | held |
| 5 | While a minority fails, every message is sequenced within 5 s | the longest wait was 0.52 s | 0.53 s |
| 5 | An address can change; a full archive refuses | held | held; see finding 4 |
| 5 | A name that does not resolve stops nobody else | **failed** | held |
| 6 | A node catches up; none stops by itself | within 3.6 s; 44 nodes | 5.3 s; 44 |
| 6 | A forgetful node waits; `verify --data` names damage | held | held |
| 6 | A returning host makes no majority; an unlinked witness is made again | **both failed** | held |
| 7 | A runaway starves nobody; is held back; memory is bounded | the others' p99 was 11 ms; 197,040 bytes unanswered; 526 MiB | 7 ms; the same; 537 MiB |
| 7 | With a slow store, every gateway is served | no silence of 2 s | the same |
| 7 | Four runaways get bytes within a factor of 2 (known limit) | **86** | **85** |
| 8 | Rightful, false, lesser and revoked keys; intruders leave nothing | all five held | held |
| | Every scenario runs to its end | **three stopped** at the unknown flag | 25 |
| | Every rule fails on a doctored record | 320 doctorings | 475 |

After the last fixes, at f0fa087, the same 60 held. The p99 beside readers on full links was 15 ms against 1.4 to 1.7, and the runaways' factor 80.

## Findings

1. **The turns are far less even than [the last check](audit.md#the-check-of-a87bf1b) saw: a factor of 57 to 86 in every run, not 2.17.** The runaway with messages of 20,000 bytes gets 18 to 19 MB in 40 s,
   and the one with 200 bytes gets 0.2 to 0.3. So here turns go by messages and threads. That check's program was not kept, and its workload is rebuilt from its description: the limit, the 40 s, the
   smallest and largest size, the store's rate, the six light gateways, the segments and the budget. The rest is a choice: runaways of 200, 2,000 and 20,000 bytes on one thread and one of 200 on eight,
   30 s to settle, and a store whose uploads and downloads share the 1 MB/s. This stream ran at about 560 KB/s and that one at 390, which fits the cause that [bugs.md](bugs/bugs.md#open) suspects.
2. **`status` once called a disk of the old history a follower that was 0 bytes behind,** under the new history's leader. That broke a rule on 84de78d. The node stopped by itself within a second, and the stream did not change.
   It is a race, which three other runs did not see, and `status` now shows such a node as recovering. The scenario now looks ten times in that interval, and the rule is unchanged.
3. **Behind the cold tier, `verify --cluster` fails with "Node 0 does not answer".** The rule asks only that it fails. The true reason is in the log of the node that stopped.
4. **The runbook's earlier steps for a new address now end in an outage.** They restarted one survivor at a time, and since ecfd8f1 the two refuse each other until both have the new file.
   The scenario failed on that commit and on 84de78d, whose runbook restarts both together. It now follows those steps, with the same rules and limits, and passes on 8b953cb too.

## On separate machines

The kit's pieces were run [by hand](../verification/audit/README.md#by-hand) once, at a9588bb, with three nodes on VMs of 4 cores and real losses of power, which drop unsynced writes. Six gateways
sent 20,000 messages a second for three minutes. The faults were a loss of power on the leader; one on another node, which came back empty; a partition; two on all nodes at once, after the second of which one
had a disk that was 15 s old; 20 s in which every link lost 5% of its datagrams, reordered 2% and doubled 1%; a one-way partition; and a pause.

All 2,889,399 acknowledgments were at their positions, seven readers agreed, and `verify --cluster` found the three copies intact. While a minority failed, the longest wait was 0.35 s. Once a majority had been
started again, the slowest gateway was served after 3.7 s. Twelve rules held, none failed, and three had no evidence, as nothing sampled `status`.

## Wrong guesses, and changes to the kit after it had failed

No limit was changed. The second and third of these, and finding 4, changed a scenario after a failure, and an independent check rejected the first form of two of them: every machine retried the hand-over, and a lighter run did not say that it was one.

- We expected readers on full links to lower the publishers' rate. At 40 Mbit/s they raise only the p99, to several times its value. Replays broke the rule in every run, and live readers in most.
- On two cores the full load started 15 client JVMs beside the nodes, a first answer took 16 s, and three rules of timing failed. Below 8 cores the load is now at most four gateways and
  1,000 messages a second, and clients use only the JVM's quick compiler. On two cores, ecfd8f1 then broke the same rules as on 32, but for the next point and one doctoring.
- In that run a node was voted out 0.1 s after it had been handed the lead, so a scenario could not set up its next fault. Below 8 cores such a hand-over is tried up to three times, and each failure is recorded. Such a run calls itself reduced, and does not count as the check.
- We took a full archive for a stream that stands still. It creeps on, because each gateway that starts again appends a fence.
- Three doctorings did not bite on some real records, though they did on the made-up one, and were made stronger. That is why a full run doctors its own records too.
