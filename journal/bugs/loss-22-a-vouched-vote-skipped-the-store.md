# loss-22: a vote that rested on `--trust-disk` let the winner skip the comparison with the store

**Found by** reading, in a search for what could still be done about `--trust-disk` on an old copy.

**How it showed.** A node that was behind, and had its witness, won with the vote of an old copy for which the operator had vouched. It took messages at once, at positions that the cold tier held.

**Cause.** The winner had heard long before that the log was compared, and a majority in good standing had voted.

**Fix.** A vote says whether its standing rests on the operator's word. If such a voter has not heard of a comparison since its host booted, the winner owes one.

**A second way.** An independent check woke a suspended leader beside such a copy, which followed it with no election at all. A vouched node that owes the comparison now follows only a leader that it has voted for, that
owes it too, or that a majority has confirmed since. Any other leader gives up within four timeouts, and there is an election. At first the confirmation was read from the follower's lease, which a leader does not give to a silent node, so one that had been down never joined; it is now the heartbeat's own field.

**Test.** `ColdCheckTest.voteThatRestsOnTheOperatorsWordMakesTheWinnerCompare`, and the two after it. The model has neither way.

**Cost.** One byte in `Vote`. With the store down, `--trust-disk` may need `--skip-cold-check` too, as it already did when the vouched node won.

**What cannot be mended.** Each of these has two worlds in which all that the running nodes hold is the same.

- *An old copy that the store does not show up.* It is byte for byte the disk of a node that lost power at the moment of the copy. Only the absent node knows better, and the flag is the operator's choice not to wait for it.
  No record can help: what was written after the copy is not in it, the reboot cleared the host's memory, and the other running node was down meanwhile. Nor can its age, as a node may have been off for as long.
  That holds only of a copy block for block: [copies of the files are now recognised](../copied-folders.md). `UnseenRollbackTest` shows this case and the next.
- *The old host of a vouched copy, until a majority without it has saved the new number.* That host and the node that was absent are just as they were before the move, and are a majority with witnesses. A record would have to
  reach one of them before the first acknowledgment, and the flag is used when neither can be reached. So `status` warns, and the old host must stay down until then.
- *A node that counts before its first scrub.* This one loses nothing: its vote rests on its log's end, and what it adds to a commit is newly written. Rot in an older segment is never served, and is a loss only once
  every copy has it, whoever votes.
