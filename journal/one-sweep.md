# One sweep for all who are late

**Problem.** Each late reader fetched its own copy. Fifty replays need 14 GB/s merely to hold their place at the peak, and a node reads 1.3. After a host's only relay had restarted, its subscribers never became level ([slow-18](many-hosts.md#slow-18)).

**Design.** A node or relay runs one replay into a ring in shared memory. It starts at the oldest reader, and each of the others joins as it passes. This replaces [loans](lending-replays.md).
