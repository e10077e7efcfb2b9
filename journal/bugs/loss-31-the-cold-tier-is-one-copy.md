# loss-31: what has left the disks is one copy

**Found by** following up a limit that the documents admit.

**How it showed.** In the simulator, a bit was flipped in objects whose segments every node had recycled. A replay got an error there. Nothing wrong was served.

**Cause.** The cold tier is one store, and holds each segment once.

**Fix.** `cold_store` may be a list of stores, which the nodes scrub and mend from each other. A single store is scrubbed too, but then only a node's disk can mend it. [The manual](../../docs/internals/cold-stores.md) describes the result.

## Where the list sits

| option | result |
|---|---|
| Under the identity check, as one store | A bare mount point in the second place would take writes, and pass for a copy. |
| Over one identity check for each store (`MirroredStore`) | Chosen. Every rule for one store holds for each. |
| Each store gets a byte copy of the other's object and index | Two nodes that mend at once would write one name, and a late, damaged upload could replace a verified one. So each store has its own index, and a mended object bears its mender's name. |
| Parity in one store | It survives rot, but not the loss of the store. |

An object is present if any store has it, and absent only if every store says so. So a restore, and the comparison after a total power loss, need every store: the one that is down may hold the most.

## What the first version got wrong

Each of these has a test that fails without its own remedy alone.

| found by | what happened | remedy |
|---|---|---|
| a scripted test | While one store was down, the other got 3 segments of about 13, as the uploaders retry the oldest for ever. A second store would have put more of the stream at risk. | `UploadAhead`: one thread for each store goes on by itself. |
| reading | A first store that hangs never fails, so no reader turned to the second. | `StallBreaker`: after 10 s of silence its reads fail at once. |
| reading | After a restart with one store down, no node learned where the stream starts, so a replay from the start waited. | The start is taken from the stores that answer, but never beyond a node's record of expiry. |

The random simulator found two more, in 23 of 400 seeds that all had a list, damage and outages. Both took an index with a forged seal. With both mended, 600 such seeds passed.

- In 22, the stream or the mending stood still. The check before recycling refused the index, room ran short, and the scrub, which would have mended it, gives way while room is short. That check now mends it itself.
- In one, a new leader took the forged index for another stream, and stopped. It now prefers the index that has its own seal.

A later run of 300 other seeds found one more, twice. A founding that was interrupted between two stores' identities never took a message, as a cluster that has seen one identity gives no store another. A node now finishes it, if the stores' probes still add up to the sum in the first identity.

With a planted bug that uses only the first store, 25 of 40 such seeds fail, so the checker does see the list.

## The scrub's pace

10 million segments are 622 TB. To read them in 30 days takes the stream's own rate again, for each store, so the pace is a setting, and lost objects are found by listings.

| choice | why |
|---|---|
| 16 MiB a second, where an object counts as at least 1 MiB | That is under one request a second for each store with default segments, and at most 48. |
| Every node takes a rotating share | The lease moves on every failure, and its holder is the busiest node. A node that still has the segment on its disk gets to it too. |
| A round runs from new to old | From old to new, a round that is slower than the stream stays on what is about to expire. |
| A rest of twice the round, at most a day | A small store would otherwise be read at the full pace for ever. |
| One page of 4,096 names every 10 s | Names are garbage in a node's heap. 10 million segments take 14 hours. |
| While room is wanting, one segment in 10 minutes | The first try paused 50 times as long as it had worked. On the slowest simulated store, the stream then fell 11% short of that test's limit, and 2% on the next. |

On real processes, with two folders as stores, 300,000 messages a second and a kill of the leader and of a follower, all 9.0 million messages were acknowledged, and both stores had all 82 segments. The peak rate has not been measured with a list.

**A wrong test.** `nothingIsRecycledWhileOneStoreLacksIt` first published at full speed from the instant of the store's return, and allowed no refusal. When other changes moved its timing, it failed. The first guess, that the outage itself had filled the disks, was wrong.
The trace showed that the last room went in 125 ms, while the nodes, which retry every 300 ms, uploaded after 160 ms and recycled after 290. That refusal is as documented. The test now requires that every node recycles within a second, and no refusal after that.

**Tests.** `ListOfStoresTest`, `StoreScrubTest`, `ScrubScheduleTest`, `ListOfStoresIT`, and `StoreRot` in the random simulator. `ColdRotTest.whatHasLeftEveryDiskOutlives...` now has two stores, as no system can pass it with one.
