# wrong-27: `verify` passed a stream whose beginning was gone

**Found by** an independent check of 20dc3a8. An earlier fix had caused it.

**How it showed.** Without a cold tier, the oldest files were removed from every node. A replay from the start failed and said to run `verify`, which passed.

**Cause.** A node moves its start past files that neither it nor a peer has, and the audit began at the nodes' start.

**Fix.** `verify --cluster` holds that start against the record of expiry, as it does the cold tier's, and prints a `--from` that checks the rest. A node warns when it passes what has not expired, and does not record that move, so `verify --data` fails too.

**Test.** `VerifyIT.startThatIsGoneFromEveryNodeIsNotTakenForExpired`.

**Cost.** None.
