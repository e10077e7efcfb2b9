# wrong-607: a renewal took a stale cap

**Found by** an independent check.

**How it showed.** `key renew` raised a key's cap from 10 KB/s to 10 MB/s, as the operator's copy of the cluster file was out of date.

**Cause.** It read `key_rates` from that copy.

**Fix.** It takes the leader's. A leader of 0.2.0 does not tell it, and the copy is then still used.

**Test.** `KeyChangesIT.renewalWithoutAPlaceForItsCap...`.
