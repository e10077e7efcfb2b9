# Faults that 100,000 seeds had lacked

**Problem.** A review lost acknowledged messages in [the simulator](simulator.md), with scripted scenarios, after 100,000 random seeds had passed.
No seed froze a candidate, lost a write, brought back an old file or an old host, or flipped a bit in memory. And the checker credited a wiped
node with what its old disk had held, so it could leave recovery early unseen.

## The new faults

| fault | what it does | seeds of 100,000 that reached it |
|---|---|--:|
| `FREEZE_CANDIDATE` | Forces an election. Only some peers hear the next candidate, which is then cut off, with its process stopped or its ballot's write hung | 25,161 |
| `LOST_WRITES` | Up to 30 writes, to any file, report success and change nothing | 12,422 |
| `MISDIRECTED_WRITES` | The same, but each lands at some other place in any file | 12,511 |
| `OLDER_FILE` | One file is put back from a backup. Some backups are taken at a truncation, when the disk still has the dropped tail | 12,423 |
| `FLIP_MEMORY_BIT` | A bit flips in the term buffers; half the time in a batch that has not yet been sent or written | 11,520 |
| `SWAP_HOST` | The node moves to a new host, or back to one that has kept its disk, witness and monotonic clock | 10,103 returned |
| `RELAPSE` | A damaged node is killed again at several steps of its recovery | 10,211 |
| `UNLINK_WITNESS` | The witness's name is removed | 11,146 |
| `CLOCK_LEAP` | The leader's wall clock runs up to 40 days ahead, and comes back | 9,542 |

Half of the seeds are now *swarm* runs (`Mix`): one to four kinds of fault, every 10 to 150 ms, aimed at one to three moments. Damage to disks
and memory stays within a minority. A seed costs about what it did: 198 a second on 14 threads of a busy machine, against 192 in a run of 3,000 before.

## The new rules

- A node that leaves recovery must hold the stream on its present disk. So must one whose witness was there but did not bear out its disk.
- A node's commit position must be a batch's end, with the true bytes on its own disk.
- A host that returns after another was admitted may claim standing until it is told. But its votes do not count, it may not lead, and it may not
  report in good standing to a leader that knows.
- A leader may admit a node at an uncommitted marker only after every voter has reported.
- No vote in good standing may go against a leader that the same node elected, even if the node has forgotten that.
- No timestamp may be over 2 s ahead of what a majority's clocks have ever shown.
- Only a node with a flipped bit in its memory may stop for that reason, and every node has a witness in the end.

A host that has returned is not asked to be part of a bare majority, because it [may still have to recover](admission-numbers.md).

## With each fix taken out

Seeds ran from 1 at a9fceaf, where the unchanged code fails none of those named. Two of the rules above nearly restate a fix, so we also ran without them,
to see whether the harm itself would show.

| fix | the edit | seeds run | failed | first | caught as |
|---|---|--:|--:|--:|---|
| unanimity | `Election.advanceIfWon` skips the round of confirmation, and `Quorum.admitAt` ignores `savedAsVoter` | 200 | 105 | 2 | an admission before every voter has reported |
| | the same, without that rule | 10,000 | 3 | 786 | a node counts without the stream. Five more seeds stalled |
| stale strides | `StreamReader.verifies` does not compare epochs | 10,000 | 3 | 4,653 | a stalled reader; in seed 9,085, a message that was never committed is delivered |
| returning host | `Election.learn` never starts over, and `Tally` and `Leader.onReport` do not compare admission numbers | 500 | 17 | 4 | it follows in good standing, or its vote elects a leader |
| | the same, with no host known to the checker as replaced | 5,000 | 3 | 610 | a leader lacks what a follower has committed |
| double vote | `Election.onHeartbeat` does not close the ballot | 100,000 | 0 | | **missed.** Only `EmptyStandingTest` holds it. Seed 94,749 raised a false alarm, [since mended](bugs/bugs.md#in-the-simulator-and-the-harness) |
| garbled leader | `Follower.absorb` throws instead of calling `reject` | 500 | 37 | 3 | a healthy follower stops |

## What failed, and what we guessed wrong

- **We expected independent faults to line up.** With `FREEZE_CANDIDATE` and `AMBUSH` as separate faults, 25,000 seeds missed stale unanimity, and 3,000
  seeds with only those two found it once. Half of the freezes now end in the ambush's second half.
- **We thought that more freezes would be better.** They overlapped, so the others could elect nobody, and there was no later epoch to forget. Freezing
  only a minority, and for less long, raised the count from 1 to 10 in 1,500 seeds of that fault alone.
- **The double vote needs seven steps within one epoch:** a contested election, a wipe, a rejoin, a long absence, a dropped log, a kill before the first batch, and an old
  request for a vote before the first heartbeat. `RELAPSE` supplies each with some chance. In 2,000 seeds of that fault alone, a node restarted in good standing with
  an empty log 49 times, and was twice asked for its vote with a blank ballot and no leader. Making every step certain would only repeat `EmptyStandingTest`.
- **The scrub goes round a small archive within moments,** so it repairs most stale strides before anybody reads them. Half of the faults that bring back
  old bytes therefore start a reader at that place. Stale strides are still found rarely.
- **We took one failure for stale unanimity that was the checker's own.** A log had gone on past a damaged batch, with a batch that was not yet known to be committed.
- **A returning host first got a new monotonic clock,** so its old shared memory looked current for ever, and readers on it stalled.
- **A returning host was first called healed too soon,** before any leader had taken it back. Behind that false alarm was [a real bug](admission-numbers.md).

What the new seeds found in the system is in [bugs.md](bugs/bugs.md).

## What the checker still misses

An independent reader planted three faults in `Quorum.commit`, and ran 150 seeds. A commit one node short of a majority failed 141 of them, and counting a recovering node 3. A commit without
this epoch's marker failed none; `QuorumTest` holds that rule. Where disks have been damaged, the checker also counts what a recovering node has copied, so it sees a leader that counts such a node only once that does harm.

## The long run

At a9fceaf, 100,000 seeds took 506 s on 14 threads, and one failed: 14528, in which the rule for late readers
[blamed one node for another's traffic](bugs/bugs.md#in-the-simulator-and-the-harness). At 7c9563f, with later changes to the system, 10,000 seeds passed,
but 14528 failed in another way, as the same rule had overlooked a relay.

At f0fa087, 100,000 seeds passed. The run before it had failed on seed 81880, where the checker [chose the wrong one of two batches](bugs/bugs.md#in-the-simulator-and-the-harness). An independent reader accepted both changes to the checker.
