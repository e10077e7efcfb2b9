# hang-39: a twin that was catching up kept another's old number from being looked up

**Found by** an independent check of 3303f0c2.

**How it showed.** Two twins of one client ID both lagged beyond the leader's memory. The nearer one went on, and the other's message timed out. No twin got a wrong position.

**Cause.** A client ID had one look-up at a time and one place in the queue. The nearer twin's read-ahead always held them, and its round trip decided how long a result was kept for the other.

**Fix.** Those belong to a session, which waits for only one look-up at a time anyway (`Waiters`, `Recalls`). Two that ask for the same number still share the search. The same goes for searches at the peers.

**Test.** `LaggingTwinsTest`.

**Cost.** A key with one client ID can now have a look-up for each of its sessions. Keys still take turns.
