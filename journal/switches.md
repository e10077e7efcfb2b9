# Switches that are off by default

**Problem.** CONTRIBUTING.md asks each such switch to say what it gains, why it is off and when to turn it on, and to name its journal entry.
A search of the main code for `journal/` found two comments. The flags that can lose messages had only their help text.

**Choice.** The note stands at the switch's declaration. It is not in the help text, which says only what the flag does.
Flags that only choose a format or a range, such as `--json`, `--base64` and `--to-end`, trade nothing and have no note. Nor have those that choose a benchmark's workload.

Most switches came out of a decision that has its own entry. These had none. None of them is there for Kestrel's speed, and nothing was measured for this entry.

| switch | what it gains | why it is off |
|---|---|---|
| `expire_by_size` | Publishers go on when the disk is full. | It deletes messages that are younger than the retention. Its implied budget once [cost messages at an upgrade](bugs/loss-96-an-upgrade-expired-by-size.md). |
| `key_rates` | One key cannot fill the archive quickly. | [Fair queueing](credit-and-fair-queueing.md) protects the other keys without a number to tune. A cap also holds a key back when the cluster is idle. |
| `loss`, `duplication`, `reordering`, `delay`, `jitter`, `isolation_switch` | Loopback behaves as a bad network, with no privileges. | They only harm a real cluster. |
| `Kestrel.trustOwnRelay` | A relay's SoupBinTCP readers go on while no node can vouch for that relay. | Any other program could be [fed a false stream](bugs/access-7-a-relays-key-derived-all-readers.md) by whoever holds a revoked relay key. |
| `key rotate --without` | A rotation goes on while a node is down. | A node whose key file is two steps old hears no peer. |
| `relay --c-socket` | C and C++ programs on its host can publish and read. | The relay is [given their keys](c-client.md), and runs a thread for each. |
| `relay --soup` | Programs in any language can publish and read. | The protocol [sends passwords in the clear](bugs/access-9-soup-password-in-the-clear.md). |
| `ServiceRunner.Builder.compareOnly` | A new version of a service is tried on the live stream, and cannot write to it. | Such a copy takes over from no other until it is promoted. |
| `sim --trace` | It shows what happened in one run. | Its lines would bury a sweep's results. |
| `KESTREL_STOP_AT_EOF` | A child does not outlive a parent that is killed. | A service has no stdin, and would stop at once. |
| `KESTREL_TRACE` | An error shows its stack trace. | The trace buries the sentence that says what to do. |
| `chaos --doomed`, `--service-copy` | A chaos run has a publisher, or a copy of a service, in a process that it can kill. | Only the run itself has a use for it. |
| `--shared-streams` of the Aeron yardstick | Aeron batches packets across sessions. [The history](performance-history.md) has the figures. | Each of Kestrel's gateways has a session of its own. |
| its `--sparse`, `--spin-all` and `--no-pin` | New streams start sooner; the archive's idle threads need no wake-up; threads can leave a busy core. | Page faults fall in the measured time; each such thread takes a core; a tuned Aeron is pinned. |
