# other-1094: subscribers did not find their host's relay

**Found by** an independent check, on real processes.

**How it showed.** With the manual's commands, a relay that `relays` did not list had no readers. Each subscriber on its host pulled a copy from a node, and a live `sub --via shm` got nothing.

**Cause.** Shared memory was looked for only under the addresses in the cluster file.

**Fix.** A subscriber that names no feed also lists its cluster's folder, once a second while it is not in shared memory.
Mapping any stream there, as the check proposed, is unsafe: a drill has the cluster's ID and a later history, and on a shared host it would draw production's readers into that. So an unlisted relay decides nothing. The start is found over UDP, even with `Via.SHM`, and the relay is used only if it has the reader's stream and history. For the same reason its sweeps are not used.

**Test.** `UnlistedRelayIT`. It failed before the fix.
