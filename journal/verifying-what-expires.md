# Verifying a stream that expires

**Problem.** [An independent check](audit.md) saw `verify --cluster` take 100 s instead of 2, once, on a stream with a retention of 20 s.

A node serves nothing that is damaged, so `verify` waits 3 s for a stride that does not come, and only then asked whether the node had let the segment go. While it waited, more expired. Each such segment
then cost 3 s on each node. In that run 14 segments expired meanwhile, and 11 of them would make 99 s. In the simulator, the same race took 117 s; `ExpiringAuditTest` now allows it less than one such wait.

Each node already says where its disk starts when it is asked for a segment's seal, so `verify` now passes over what lies before that. The exception is a segment that went to the cold tier after `verify` began: only a node
can supply that one, [until it expires](bugs/hang-34-verify-waited-for-what-had-expired.md). A segment that expires just as it is read still costs one wait.

**A pause was called damage.** An independent trial stopped `verify` for 3 s in the middle of a read, and it reported a damaged batch: its patience had run out while it was not listening. It looked like another race with expiry, but pausing
the node does the same. Now the wait has two halves, and between them every node must answer. `ExpiringAuditTest` pauses the node.
