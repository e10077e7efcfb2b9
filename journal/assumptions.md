# Trying to refute the "impossible" known issues

**Problem.** Nine known issues were said to be beyond any system, because two runs look the same from inside. Such a claim ends all work on a bug, and
[two earlier ones were wrong](copied-folders.md). So an independent check asked two questions of each. Is there evidence in reach that tells the runs apart?
Is there a behaviour that is safe in both runs and keeps the promises? What stood is in [docs/assumptions.md](../docs/internals/assumptions.md).

## wrong-29 was refuted

The argument was that no clock spans a restart, so a restarted leader cannot know how old the last timestamp is. That stopped being true when the log got its own clock.
A marker has both a timestamp and a reading, and the clock survives a restart. A new leader now carries that timestamp forward by the readings since.

By itself, this takes the error in the known issue's own test from 20.0 s to within its limit of 3 s. It costs a subtraction for each marker that a follower reads.

- The pair must come from one marker. The log's last timestamp can be much later than its last reading, as a leader gives no reading just after a sleep.
- It must be the last marker. An older one may date from when most clocks were fast. That undid [an earlier attempt](bugs/wrong-29-one-wrong-clock-in-a-bare-majority.md), and now has a test.

The argument does hold if every host was off, and two disks are then vouched for. That case is the assumption's test, and its timestamps are marked as uncertain.

## loss-25 was refuted in part

Backups of file format 1, a `--moved` that was left over, and reused inodes all could be told apart. [Those are mended](check-of-the-data-folder.md).

## What stood

| issue | attempt | why it fails |
|---|---|---|
| loss-3 | Elect nobody while one disk is lost and another is behind the third. | That is also the state after a power loss that destroys one disk, as one follower nearly always trails. Promise 6 allows no operator there. |
| loss-3 | Acknowledge only after `committed` is synced too. | It doubles the latency, and the disk can drop both writes. So the row's "last 10 ms" was too kind. Five nodes do survive it, and a test now shows that. |
| loss-22, second majority | Let standing lapse unless every peer is heard from. | The original and its peer may never stop, and only be cut off from the third node. Promise 5 has them serve for ever. |
| loss-22, second majority | Have the copy wait until the original or the absent node knows. | That is what happens without `--trust-disk`. |
| loss-22, second majority | Never vouch for a copy. | This closes the tested run, but a cloned volume gives the same fork. It would also turn a rescued folder into an accepted loss. |
| loss-25 | Keep a second witness on the host's root disk, or ask the clients. | Either narrows the fault, but whole machines are rolled back too, and clients may be gone. |
| loss-25, originals | Have the copy mark its original. | The original may be on another host or an unmounted disk. A node would also write in a folder that it was not given. |
| loss-25, snapshot written in place | Compare change times, or rename the anchor often. | `chown -R` leaves the same times. Renaming only narrows the window, unless each acknowledgment waits for it. |
| loss-170 | Give up standing when the peers' clocks show that time is missing. | A hypervisor may advance the clocks as it resumes a snapshot, as in the test. That is an ordinary pause. |
| loss-170 | Watch the virtual machine's generation ID. | It is real evidence where a hypervisor offers it, but not all do. It was not built, as there was no such machine to test on. |
| loss-35 | Keep each follower's position twice. | That would pass the test, which flips a word at rest. The flip can as well come after the comparison. |
| wrong-120 | Ask another host before each delivery. | The pause can follow the answer. |
| wrong-10 | Watch the reader's TCP window. | A few messages need not shrink it, and a client library may read into a queue of its own. |
| access-6 | Refuse every old key after a loss. | That is safe in both runs, but shuts out all 400 gateways in every disaster until each has a new key. It was judged the greater harm. |

## What is left of wrong-35, and of the cold tier

[The keyed hashes](keyed-hashes-on-disk.md#what-remains-and-why) and the cold tier each came with a list of limits. Those that rest on equal runs became assumptions. Two were choices, and stayed known issues until they were fixed.

| issue | why it is not impossible | the fix |
|---|---|---|
| wrong-35 | A peer that answers has the true stride. The case of the damaged segment was reproduced; the two short windows after a start were only read. | Compare each unproven stride, and the log's unhashed end, with a peer's before serving it, whenever a peer answers. This was [built afterwards](comparing-unproven-bytes.md). |
| wrong-171 | Asking the operator is safe in both runs, and an operator is present at every restore. | Demand `claim-store --history` whenever the latest history was never handed the store. This has [since been built](store-ownership.md#a-restore-now-always-asks). |

## The mitigations

`doctor`'s three checks, the session `TIMED`, the mark on uncertain timestamps and `--from-backup` were there, and their tests pass.

That of access-6 was only a warning. [The objection to a refusal](what-a-loss-may-destroy.md#revoked-keys-access-6) was that most clusters have no `revoked-keys`, and that whoever has lost it gains nothing.
But the file is written where `key revoke` runs, which is seldom a node's host, so it is far more often forgotten than lost. Now `init` writes an empty one, and without a cold tier
`--accept-loss` demands the file or `--no-revocations`. An empty file may be an old copy, so it still gets the warning. A cold tier has its own record, so nothing is demanded there.
