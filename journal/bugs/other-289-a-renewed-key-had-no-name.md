# other-289: `key revoke NAME` failed for every renewed key

**Found by** an independent check of 2467017b.

**How it showed.** During a change of the nodes' key, the command said that several keys had that name.

**Cause.** The register took a key's two IDs for two keys.

**Fix.** `KeyRegister.idOf` follows each ID to its latest renewal before it counts.

**Test.** `KeyRegisterTest`.
