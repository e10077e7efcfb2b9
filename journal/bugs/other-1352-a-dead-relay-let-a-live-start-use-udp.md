# other-1352: a dead relay's file let a live start with `Via.SHM` read over UDP

**Found by** an independent check of the fix of other-1094, on real processes. 0.3.0 did not have it.

**How it showed.** A relay that no cluster file listed was killed. From then on, a live start on its host that insisted on shared memory succeeded, and read over UDP.

**Cause.** Any file with a stream's name was taken for a relay, and a killed relay leaves its file.

**Fix.** A file counts only while its writer is current or served. It costs one mapping of each unlisted file a second, while the subscriber is not in shared memory. A drill's running relay in the same folder still counts, as its history cannot be judged before the start is found.

**Test.** The end of `UnlistedRelayIT`. It failed before the fix.
