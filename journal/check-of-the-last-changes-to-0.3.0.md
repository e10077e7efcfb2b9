# An independent check of the changes since fed69beb

A reader who had written none of the code read every change to the product and to existing tests since fed69beb. The verdicts are model-labelled.
It was nearly all reading: no real cluster ran, and the tables say where a test did.

## What it found in the product

| finding | how it is known | outcome |
|---|---|---|
| With host names in the cluster file, every node and relay stopped. A feed was looked up by its socket's resolved address, in a list of named ones. | Reading. An older line made the same look-up, and survived only because a shift by -1 throws nothing. | Fixed in 84319728. No release had it. |
| A copy of a service could publish the output of a lost input. | Reading, then a simulated test | Fixed: [wrong-960](bugs/wrong-960-an-output-of-a-lost-input.md) |
| The numbering of outputs after `keepOutputsOfLostInputs` had been fixed without a test. | `TwinAfterLossTest` now has one. With the twin made to skip through its run, it ends in a divergence. | The fix is right. |
| If an output of a lost input gets in while a copy's own is on its way under that number, the copy publishes no more. | A simulated trial, also on fed69beb. No wrong output got in. | Left. It takes a copy from before the loss that still publishes after the operator has reconciled, so stop those first. It later proved to be [wrong-982](bugs/wrong-982-a-kept-output-took-a-number-in-flight.md), and is fixed. |
| A flood of a lane's socket delays a true `silent` by up to 32 timeouts, which only an internal page said. | Reading | The manual says so. |

## Suspicions that came to nothing

| suspect | why not |
|---|---|
| The twin's thread races with the copy's over a run | One volatile flag hands the run and its number over, and the twin reads the count of matches after that flag. |
| Replicas disagree on the highest freed generation | They can, after a checkpoint of the earlier release. But a fence states its generation, so only a leader's choice depends on it, and only for IDs that were freed before the raise. The promise names that. |
| The earlier release cannot read the longer `HIST`, or undo a first fence | It reads the first 8 bytes whatever the length. Until the raise, a first fence has generation 1, which it undoes as before. |
| A delayed opening fences a later holder of a freed ID | Its ticket has generation 0, which is only told the one to follow, or an older generation, which is told that it has raced. |
| `LateAnswers` follows a chain into an overwritten record | A chain ends at an ordinal older than the ring. The ring's size is a power of two, as the outbox's is and a least entry has 32 bytes. |
| The two threads that reserve files rename over a segment, or revive an expired one | Each has a file name of its own. Both checks and the rename are under the lock that the writer and truncation take. |
| The store's `start` of 17 bytes, in either release | The earlier one asks for 16. For an object of 16, both kinds of store return a short count, which reads as "not for age". |
| A run in the reader's one array is overwritten while a handler has broken off | Nothing is copied there until the cursor has left the run. |

One trace is left by going back: the earlier release never deletes `spare.second`, so a node that was killed while busy may keep one segment's space.
A new name would not mend that (other-983). That release clears only `spare.partial` and `earlier.partial`, and other threads use both at the same time.

## Changed tests

| change | verdict |
|---|---|
| `QuestionDelays` excuses an overtaken demand that asks for an offer (b4a2a5ea) | **Looser, and rightly.** A feed does answer such a demand, so it is the last question that was answered. A repeated datagram, or one that is older than an answer which the reader has, still excuses nothing. |
| It notes a follower's excess at each datagram of the log (e326baa1) | **Looser, and rightly.** The amount is the same. The old checker missed it for a message that came and went between two heartbeats. |
| Both together, run on fed69beb | Seeds 10019874 and 10035175 fail with the old checker and hold with the new. Seed 10024798, the real bug, fails with both. |
| `FrozenRelaysTest` | As strict. Its helper moved, with the same cost for each byte. |
| `ResumptionTest` | Stricter. The old case demanded that a holder two generations ahead be replaced, which was the bug. |
| `ReplicatedStateTest` | It compares more, at two versions. Its 300 tries are now shared between them. |
| `KeyChangesIT` | Stricter by one assertion. |
| `SegmentPreallocatorTest` (4be977e8) | As strict. The second thread now works only after a slow reservation, so its test first makes one. The assertions are the same, and a new test has the quick case. `SecondSiteTest`, whose failure led to that, was not touched. |
| `FeedBalancerIT`, `PlainClient`, the simulator's threads | No assertion changed. A thread that a host supplies passes its exception on, as a real one does. |
| A comment in `BusyDiskScenarioTest`, and one file fewer that is exempt from the lint | Nobody had listed these. Neither eases anything. |
| The audit | As strict. The old readers are hashed as before, and no limit or fault was taken out. Only the new feeds and outputs are compared without positions, and only the new C gateway is left out of the timeline. |
| The audit's `forget` | As strict. It moves a node's shared memory away before it removes it, so the node still finds none. |
| `ops/drill` with two releases | It leaves out the other procedures, which its first form still runs, and a release needs both. The earlier gateway stops before the raise, which is meant to shut it out. |
| `RollingUpgradeIT`, since f74c9c26 | As strict. A helper moved unchanged. The raise at its start went, as a new cluster now starts at that version. |
| `RevocationAfterLossTest`, since f74c9c26 | As strict. The same two forgeries are built by the shared helper, which encrypts them. The second test still demands an answer, so such a forgery does get through. |
