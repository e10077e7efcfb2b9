# wrong-499: `key cap` misses a cap that a key inherits from the cluster file

**Found by** an independent check of other-287's fix. No release had it.

**How it showed.** `key cap --remove` said that the key had no cap, and the leader went on holding it back.

**Cause.** `SharedCaps` applies an old ID's entry of `key_rates` to its renewal, but `KeyCapCommand` looked up only the named ID. It missed an old ID's entry in the log in the same way.

**Fix.** The leader's ruling has both caps as it applies them, and the command prints those. Working them out at the desk would need `issued-keys` or `node.key`, and the leader's cluster file.

**Cost.** Two optional fields in `AdminState`.

**Test.** `KeyChangesIT.renewalWithoutAPlaceForItsCapSaysWhatIsLeftAndTheClusterFilesCapIsShownAfterwards`.
