# wrong-499: `key cap` misses a cap that a key inherits from the cluster file

**Found by** an independent check of other-287's fix, and still open.

**How it showed.** `key cap --remove` said that the key had no cap, and the leader went on holding it back.

**Cause.** `SharedCaps` applies an old ID's entry of `key_rates` to its renewal, but `KeyCapCommand` looks up only the named ID.

**Fix.** None has been tried.

**Test.** The case `read/no-cap-but-capped`, which is expected to fail.
