# hang-2: a leader that served nobody led for ever

**Found by** independent checks of 9013643.

**How it showed.** Nothing was sequenced for as long as the fault lasted, beside a sound majority, when the leader's long datagrams were lost (a wrong MTU), when its disk
hung while one of its links was cut, or when no client reached it. `status` showed a leader and its followers, and nothing was logged.

**Cause.** A leader was judged by its heartbeats, and a follower by its answers to them. Nothing asked whether anything was committed.

**Fix.** Each follower's `LeaderWatch` finds the leader failing when, for 2 s or ten timeouts, its log waits to be committed while this follower has nothing to do, or more than
twice as many publishers' keys are in touch with this follower as with the leader. Such a follower only starts and grants trials, and goes on following. The trial is then the
test of whether a majority could do better, so there is no back-off to tune: slow disks, a catch-up or a lack of room keep the followers busy, and a leader that every majority needs stays.
A session is in touch if it hears the node and its bytes get through, so one-way cuts and a wrong MTU towards the leader count too.

A leader that resigns by itself was considered. It cannot tell whether a successor would do better, so it would need a back-off, and it would hold elections while all disks are slow.

An independent check found that keys were counted in 64 bits, so that some 44 kept a leader in place however many were cut off. `KeysInTouch` has 16,384.

**Test.** `FailingLeaderTest`: seven kinds of failing leader, and three troubles that must unseat nobody.

**Cost.** Two fields in `Heartbeat`, and a flag in `Piece`. Keys are counted, not connections, so that one key cannot outvote the others; where all gateways share a key, one that reaches the leader keeps it in place.
If most keys' own links lose every long datagram, the lead moves every few seconds in vain, and each move holds the others up for an election.
