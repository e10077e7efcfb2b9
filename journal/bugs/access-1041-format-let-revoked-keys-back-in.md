# access-1041: after `format`, every revoked key worked again

**Found by** an independent check.

**How it showed.** A stream was dropped and formatted with the same cluster file. A revoked key then published and read, while `key list` called it revoked.

**Cause.** Revocations live in the log, and `revoked-keys` was read only with `--accept-loss`.

**Fix.** A founder reads that file at each start until it has met a leader. It announces those keys to its peers, as after a loss, and the first leader logs them. One founder with the file is enough. `format` says so where the file is missing.

We first meant to read it when the folder has no segment. That misses a founder which is restarted before the election, as it has made spare segments by then. Reading it at every start would let an unsigned file revoke keys in a running cluster.

**Test.** `KeysIT.keyStaysRevokedInAStreamThatIsFormattedAfterwards`, which restarts each founder before the election.

**Cost.** None. Caps are not carried over, and `format --help` says so.
