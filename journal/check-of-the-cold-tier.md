# An independent check of the cold tier

A reader who had written none of it tried to break [store ownership](store-ownership.md), [lists of stores](../docs/internals/cold-stores.md), [signed indexes](signed-cold-indexes.md) and [accepted losses](what-a-loss-may-destroy.md).
The method was to read the code for places where two new features meet, and then to script an operator who gets there.

## Found and mended

Each row has a test in `StoreMishapsTest` that failed before its remedy, unless another test is named. No remedy is on a message's path.

| what happened | cause | remedy |
|---|---|---|
| A drill had a copy of the folder, but the real bucket. It accepted a loss beside the running cluster. From snapshots, it uploaded its own messages **under the real cluster's names**. | The real cluster deleted the roll call from the bucket, and the drill still found it in its folder. | A call stands only while every store has it. |
| A cluster whose first store was down answered no call in its second. | A deletion from a list stops at the first failure. | It answers in each store by itself. |
| After a restore, objects were put back from a backup of an earlier founding. A subscriber **got that stream's messages**. | A signature said only which key had made it, and `format` keeps the key. | The signature covers the stream's ID. |
| A **revoked key worked again**: a history was handed the store after its disks were lost, and was then restored. | An owner read `revoked-N`, but its nodes had written only `revoked-N-ID`. | A history always writes and reads its own version, and falls back on its predecessors'. `RevocationAfterLossTest` |
| After a restore from a store that had been added or refilled, a replay from the start called expired messages missing. | The object `start` was written only when something more expired. | Each store has its own record, which is read again after a claim. |
| After two restores with no hand-over, expired messages came back, and the replay then failed at a gap. | The first history had expired its own segments, and had only hidden the inherited ones. | A gap that `start` covers is passed. The remedy for revoked keys was not enough alone. |
| `claim-store` undid a hand-over if the first store's identity was lost or old. | It copied the first store's identity over the others. | It takes the one of the highest generation. |
| Adding an earlier founding's store gave its stream's ID to the present store, if that had no segment yet. | Only stores with segments were compared. | The claim is refused. |
| A restore stopped at a damaged `histories/ID`, and advised giving that history up, though the second store had it sound. | The first copy that existed was taken. | The best copy is taken. |
| While one store hung, the other stopped getting new segments. | `UploadAhead` waited for a failed call, and a hung mount fails none. | A standstill of 30 s counts too. |
| Under the project's own service file, `last-loss` could not be written, and the node said so only after the loss. | The file lies in a folder that the service may only read. | The node tries the write first, and refuses to start. Letting the service write its configuration was rejected. `DisasterIT` |

`ProvenObjects` also waited on a real lock, which `ArchitectureTest` forbids. A replay's threads now sleep on their own network while one of them checks an object.

Most of these have one cause. "An object is there if any store has it" is right for segments, and wrong for every small object: a call needs all stores, a record needs the best, and `start` belongs to each.

## Tried, and held

- A store was filled slowly while its segments expired, with one upload landing after its segment's deletion.
- A legal hold lay in only the second store. The first store's object goes, and the segment is served from the second.
- `claim-store` failed between two stores. Replays go on, the log says to claim again, and that works.
- One node, the holder of the upload lease, kept the old list while a store was added.
- A founder could not reach the store. The loss waits, says why, and goes on once it can.
- On real processes with two folders, a drill that shared one of them was told off, and changed nothing. The runbook's move of a store then worked, and a restore refused the store that had been left.
  One step failed as written: `kestrel verify --cluster` lacks a file's name. The manual now says `kestrel verify`.

**A wrong guess.** From `StoredRevocations` alone it seemed that a stale first store would hide a revocation. Each store already has its own instance.

**Only read, not run:** two claims that race; the sorting in `BucketListing`; the locks in `S3Store`; `BareHistoryCheck`; `verify`'s ranges. No fault was seen.

## `ops/drill`

It ran on the build before these remedies, on a host with a load of 130 to 190 on 32 cores. The deployment and the rolling restart passed. **Replacing a host failed:** both survivors restart at once there, which left no leader for 5.8 s,
and `pub`, which waits 5 s, had ended. The nodes then went on as they should. Under such a load a node took 5.8 to 6.8 s to start at 6fb37ca6, and 5.3 to 7.4 s now, so the load explains it.
A start took 12 to 24% more processor time than before, in three pairs of runs. That step has yet to be run on a quiet host. The three power losses and the two steps with all disks full were then run by themselves, and passed.

## What stands

| limit | the two runs that look alike |
|---|---|
| After a restore, a forger strips an index's signature, reseals the segment and deletes the next index. The forgery was served when this was tried. | The store equals an honest one that was written before a change of key, and has lost that index. Refusing only unsigned indexes gains nothing, as the forger can invent a key's ID. It takes a record outside the store, such as a kept head. |
| Objects from a drill on snapshots are put back into the real store, and no node has their seals. | They have the real key, stream and names. The chain breaks only after the last of them, and does not show where they begin. Refusing all before a break would let one such object hide the whole store. `verify` finds the break. |
| A restore takes a drill's history if the real cluster never ran again. | The store equals that of a true restore whose operator skipped `claim-store`. Always asking would close this, and would stop such second restores until the operator answers. That was [done later](store-ownership.md#a-restore-now-always-asks). |
| A start after a total power loss needs every listed store. | The store that is down may be the only sign that the disks are old copies. |

## The tests that had been changed

| test | verdict |
|---|---|
| `ListOfStoresTest.nothingIsRecycledWhileOneStoreLacksIt` | Fair. The first version forbade a refusal that the manual promises. The new one adds a bound on the recovery. |
| `ColdRotTest`, two that fill the disks | The workload followed the measured room, so it could have shrunk to nothing unnoticed. It now has a floor. |
| `ColdRotTest`, rot after recycling | Fair: it was a known issue that one store cannot pass. |
| `StoreIdentityTest`, the founding without its store | Fair for the new rule, but it no longer asks that positions are not used again. That was given up on purpose. |
| `StoreIdentityTest`, the store that was given up | Fair. It now runs `leave-store` first, and also restores from the present store. |
| `StoreIdentityTest`, three drills and the fast clock | Fair. A drill may add only names with its own ID, and all other objects are compared. |
| `RestoreTest`, `AcceptLossKeepsTest`, `AcceptLossRandomTest`, `OldCopiesTest`, `ExpiringAuditTest`, `DisasterIT` | As strict, or stricter. |
| `AcceptLossTest` | Fair for the rule that a loss ends every publisher. |
| `VerifyIT.ballotOfTheFirstReleaseIsSound`, deleted | `ReleasedClustersIT` verifies that release's real folder. |
| `SlowStoreScenarioTest`, `OffloadScenarioTest` | Their limits are unchanged, but a share of the seeds may now miss them. For the slowest store that share is large, and is the known issue slow-6. |
| `Vault` | As strict for one store. With a list it excuses only a copy that the simulator damaged, and only while another is sound. |
