# hang-569: a folder of snapshots that hung raised no alert, and held up `join`

**Found by** an independent check.

**How it showed.** The last snapshot expired untold, and a copy that had stopped never said so.

**Cause.** The thread that judges the age hung in the same folder, and `close` waited for the saver without limit.

**Fix.** Another thread alerts if a check takes over 5 s. The saver is a daemon, for which `close` waits 5 s.

**Test.** `ServiceIT.lookAtTheSnapshotsThatHangsIsAnAlert` and `joinThrowsThoughASnapshotHangs`.

**Cost.** A long `save` may still be running when `close` returns.
