# A lack of descriptors is not damage

**Problem.** An independent check left connections open on each node's metrics port, with `ulimit -n 256`. The port accepted 256 of them
whatever the limit. `Segments.read` then took a failed `open` for a failed read and logged damage. The scrub opened a socket to repair
it, which threw and stopped the node. Any other `open` would have stopped it too.

**Options.**

| Option | Verdict |
|---|---|
| Only limit the metrics port | Mends that case, but the host's table of files can run out as well. Kept as one part. |
| Throw a special exception, and have each worker try again | Some 70 calls open or list, and syncing a folder opens it. Many lie between two steps that must both happen, such as a rename and its sync. Each would need an argument of its own. |
| Keep spare descriptors to close in need | Another thread, or another process, may take the freed one first. |
| Wait inside the call | Chosen. Every call of `Disk` and `Store` may already block for any time, and the simulator tests that. |

**The rules now.**

1. In a running node or relay, `Shortage` repeats a call that fails with `EMFILE`, `ENFILE`, `ENOMEM` or `ENOBUFS`, and warns every 10 s.
   That covers the data folder, a folder store, sockets, the witness and mapped memory. A thread that waits long shows as stuck, so the node is not ready.
   Clients, commands and a starting server still fail at once, as nothing would free a descriptor for them. Shared memory that has UDP to fall back on is not waited for.
2. Any other failure to open is `Disk.CannotOpen`. A read, the scrub, a repair and the cold scrub take it for neither damage nor absence. Readers go to
   another node, and `kestrel_failed_opens_total` counts it. A seal that cannot be read is no longer replaced by a peer's as if it were missing.
3. Callers of the metrics port get at most a quarter of the limit.

**What each gains by itself.** Rule 3 alone keeps leaked connections harmless. Rule 1 lets nodes outlast a limit of 4 descriptors (both in `DescriptorsIT`).
Rule 2 is `UnopenedFileTest`, in which the node used to stop while it "repaired" a sound segment.

**Left as it was.** An I/O error or a refused permission on a file that the node must write still stops it, as a failed disk does. So does a JVM that runs out of heap or direct memory.

**A wrong first test.** At first the test of a limit of 4 only let the scrub run short, and passed without rule 1, as rule 2 covers the scrub. It now publishes until a writer needs its next segment.

**Another false report of damage.** A last file that had once been cut short was called damaged at every round of the scrub, which wanted a whole stride of it.
The scrub now reads only the blocks that the log has reached (`ShortLastFileTest`).
