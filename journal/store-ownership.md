# Who may change the cold store

This closes [loss-15](bugs/loss-15-drill-wrote-to-the-real-store.md), [loss-45](bugs/loss-45-a-given-up-store-was-taken-for-a-restore.md) and the second bug of [hang-141](bugs/hang-141-a-fresh-copy-stopped-short.md), and removes the cause of [hang-65](bugs/hang-65-a-claim-from-a-fast-clock.md).

## The problem

A drill on hosts with the real ones' names has all that a restore has. The roll call told them apart only while the real cluster could answer. If it could not, the drill replaced the one object `history`,
which stopped the real cluster at its next election, and the drill's expiry deleted the real cluster's segments. No better question helps, since the two runs look the same from inside. So both must be safe.

## The rule

A history that does not own the store changes only its own objects (`OwnObjectsStore`). The owner is a field of the store's identity, and only `claim-store` changes it.

| object | before the hand-over | why |
|---|---|---|
| its own segments | written and expired as usual | they already had its ID in their names |
| its record | `histories/ID`, in place of the shared `history` | |
| `start`, `revoked-N`, `trial.N.zst`, `roll-call` | copied on write, to a name with its ID | one rule, which also covers objects that are added later |
| an inherited segment that expires | hidden from listings, not deleted | expiry, readers and `verify` all take the first listed object for the start, so none of them had to change |
| an inherited segment that the store lacks | may be written | see below |
| an inherited segment that has rotted | not replaced; the local copy stays | a drill with a flaky link would rewrite the real cluster's indexes |

**Inherited segments that the store lacks** are common: a surviving disk usually has a few that were never uploaded. Refusing them would fill the disks of every true restore until the hand-over. Naming them for the new history
would need a fall-back through every ancestor on each read, including ancestors whose jumps a later loss has dropped. They were committed in both histories, so adding them harms nobody.

Until the hand-over, every node warns each ten minutes, `status` says so, and `KestrelColdStoreAwaitsClaim` fires.

## What the rule broke, and how that was mended

The shared `history` object had two other jobs.

**It told a restore where to go on from.** Now a store may hold the owner and a successor that was never handed it. Three choices:

| choice | goes wrong when |
|---|---|
| always the owner | a true restore's operator skipped the hand-over: everything since is given up |
| always ask | never, but a second `--accept-loss` that works today would stop |
| the successor, unless its predecessor went on (chosen at first) | the real cluster never ran again after a drill on the real store |

A predecessor went on if it has a segment beyond the fork, or has left `histories/ID.contested`, which it does within 5 s of serving beside the record. The mark is needed for a quiet cluster, which may not fill a segment for days.
The restore then stops and names `claim-store --history`. In the case that is left, the drill is the only successor of a dead cluster, and differs from a restore only in the operator's mind. The node warns, and nothing is destroyed, so it can be done again.

**It stopped old copies from before the loss.** After a reboot they look just like the real cluster after a drill. Stopping them and marking their disks was loss-15. Letting them go on would use lost positions again.
So they lead and serve readers, but take no message until the operator chooses. Nodes that kept their witnesses are no copies, and go on. Once the store is handed over, both kinds stop as before.

## A restore now always asks

The case that was left became the known issue wrong-171: a restore served a drill's messages, with only a warning. The two runs look alike to the program, but an operator is present at every restore, and knows.
So `HistoryToRestore` now takes only the store's owner, or the history of the node's own folder. If the store has a later one that no claim has settled, the node lists it and stops, before it changes anything.

The price is one more command in a second disaster, for an operator who skipped `claim-store` after the first and ignored the alert since. The restore no longer looks for a predecessor's later segments or for the mark `contested`.
The mark now serves only rebooted nodes, and has left `store.pml`, whose largest configuration fell from 6.5 to 1.9 million states.

**Not built:** taking a surviving peer's folder as the answer. The node chooses its history before it hears its peers, so that would reorder the founding to save one command.

**What it did to the tests.** 157 of 589 scripted runs failed. One was the known issue, which now passed. The rest accept one loss after another, and never claimed the store.
Their simulated operator, in `Disaster`, now answers the question as the runbook says, but only with a history that the same cluster ran. No assertion, seed or limit changed. Those runs now go on as a successor of the store's owner.
`StoreHandOverTest` covers the question itself, with both answers.

## Claims without a clock

Claims were ordered by the claimer's clock, with `--after` for when that was wrong. A counter in the store fails for `--empty`, where there is nothing to count from. Remembering the claims that were left fails for a
wiped node, which would take the old store for a new one and then refuse the present one. Asking the nodes fails while they are down, or have another list of members.

So `claim-store` writes a *pending* identity, and the nodes give it the next generation once a majority has read the same probe there. That is the step by which they already adopted a first store (`StoreAdoption`). It also gains something:
a claim on one host's bare mount point used to be believed by that host, and now outdates nothing. Peers pass the generation on, so a wiped node refuses an old store too. An old identity's time serves as its generation.

## Marking a store that is left

A `store move` verb that copies and then marks cannot reach a store that lies under the new mount, and would duplicate `rsync` and `aws s3 sync`. Recording the location in the identity, so that claiming a copy marks the original,
would let a drill mark the real store. So the mark comes first: `leave-store` marks the store, the copy inherits the mark, and `claim-store` takes it off the copy. In between neither can be restored from, which is right, as nobody knows which is longer.
A store that is abandoned without that step, or while it is unreachable, is still byte for byte the store of a cluster that died before the move. The nodes then stop when the present one returns, as before.

## What could not be deleted

- **The roll call.** A drill on block-level snapshots looks like a power loss, so it stays in the owner's history. Without the call it uploads under the real names (`StoreIdentityTest.drillFromFreshBackups...`, `drillWithAShorterRetention...`).
  Giving every power loss a new lineage would close that, but then nothing would expire after a power loss without an operator. The call is now per history, so that a drill does not answer the real cluster's.
  Clearance travels in a field of its own. It used to travel in `fitToUpload`, so a cleared node that was unfit cleared nobody, and still answered its peers' calls.
- **The `.formatted` mark.** A [stream's ID](stream-id.md) makes a mistaken `format` harmless to the store. Only the mark keeps it from happening, and from acknowledging orders that must then be given up (`DisasterIT.coldTierAlone...`).

## Wrong guesses

- At first the founders of a new history made their own roll call, and nothing was uploaded for 3.5 s after a loss. A founder needs none, as no clone of its history can exist yet.
- Only the node that wrote the first identity was cleared. If it went away at once, its peers waited 3 s. The identity now records the probe, and clears every node that has itself read that probe.
- Only the node with `--accept-loss` believed a pending claim. The other founders could then never compare their logs with that store, and no leader came to complete the claim. Every founder now believes it.

## Checks

`StoreHandOverTest`, `StoreIdentityTest`, `RollCallAfterPowerLossTest`, `DisasterIT`, and `store.pml`, in which each rule is also taken out. In the code, ownership, the contested mark, the wait of rebooted nodes, the stream check and the mark of a move were each switched off, and a test failed for each.

**Cost.** Each node makes one listing and two small reads every 5 s. An operator runs one more command after a loss, and one more before a move.
