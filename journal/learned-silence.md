# Learning how long a leader is usually silent

**Problem.** A leader that freezes or is cut off sends [no notice](death-notices.md), so 30 ms of timeout passed first. Under load a follower hears its leader every
few microseconds. [A fixed short timeout](election-timeout.md) was safe on a quiet host, and not on an overloaded one.

**Rule.** The limit is three times the longest recent silence, at least 15 ms, and at most the timeout. Data counts as a heartbeat. The longest silence is forgotten at
1 ms a second. A new leader starts at the whole timeout, as its first seconds are its roughest, and earns the 15 ms in 5 s. One silence of 10 ms brings the 30 ms back.
A follower's own stalls count as silences too, since they are evidence about the host. The rule that a stalled follower does not blame its leader scales with the limit.

**Options.**

- A phi-accrual detector fits a distribution to the gaps. Ours has a body of microseconds and a tail of rare stalls that the body does not predict, so only the maximum says anything.
- A floor below 15 ms would leave no room for a young collection, which comes too seldom to be learned. Nodes have since moved to a collector with far shorter pauses, so a lower floor is worth a trial.
- A timeout above 30 ms is never shortened. Whoever sets one wants to sit out rare stalls, and earlier releases promised that.

[The results](cheap-change-of-leader.md#results) are with those of the other changes. False elections have been tested only in the simulator.
