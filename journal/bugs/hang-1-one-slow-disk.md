# hang-1: one slow disk kept a majority from electing a leader, or from keeping one

**Found by** an independent check of 9013643, with syncs of 700 to 800 ms on one follower.

**How it showed.** Nothing was acknowledged for 45 s after the leader was killed, or after the other follower rebooted.

**Cause.** A vote took two writes, each retry queued two more, and a vote that came after the candidate's timeout was dropped. A follower was silent while it saved an admission, so the leader resigned.

**Fix.** The epoch and the vote take one write, and a ballot that is already replaced is not written. A node that is writing grants no pre-vote, and a candidate takes its epoch up again when a late
vote arrives. A follower answers heartbeats meanwhile, with what it last reported. A leader waits longer for an admission, by how long the ballots took, before it asks every node to vote.

**Test.** `SlowBallotTest`, with writes of up to 2.5 s.

**Cost.** None.
