# Signed indexes in the cold tier

**Problem.** A cold read was held only against checksums, which is [wrong-35](bugs/wrong-35-forged-segment-is-served.md) for the store. In the simulator, an object that was changed under its checksums was served and restored from, and the nodes recycled their sound copies for it.
With a [list of stores](bugs/loss-31-the-cold-tier-is-one-copy.md), it would also have been copied.

| option | result |
|---|---|
| Hash the whole object against its seal before serving any of it | It needs no new format. But a search by time visits some 23 segments, and would download 1.5 GB. Kept for objects with no signature. |
| Keep each stride's hash on the nodes | 20 GB at 10 million segments, and gone when a restore needs them. |
| Put plain hashes in the index | A forger rewrites them. |
| Put hashes and a MAC in the index | Chosen. The index grows from 660 to 2,760 bytes, and starts as it did, so a program that reads the old layout still works. |

The hashes are of the compressed pieces, so the scrub need not decompress. The index names its key. A wrong MAC under the present key is damage, and an unknown key only means the slow way, so changing `node.key` loses nothing.
Old indexes are not signed afresh: that would rewrite every index of an upgraded store, and they expire anyway.

**A forger can strip the signature,** so the slow way must be sound too, and its seal cannot come from the index alone. `SealCheck` takes the node's own record, a peer's, or the hash chain to a later seal that is trusted.
A limit on the length of that walk was considered and dropped, as a forger would rechain one index more. The walk remembers every 256th link.
A chain that ends at a hole or with the store proves nothing. To refuse it would make every store of an earlier release unrestorable, so it is believed once the peers have had half a second to contradict it. Only a kept head closes that.

**Cost.** A replay from one node of 1.7 GiB that had gone cold, with default segments, in a folder in memory, on a crowded host. The bytes include about 300 MiB from the node's own disk. The time to replay was set by the subscriber and the host's load, so it is left out.

| | processor time of the cold readers | bytes that the node read |
|---|---|---|
| checksums only (6fb37ca6) | 3.3 s | 1.3 to 1.6 GiB |
| signed | 4.4 s | 1.6 GiB |
| unsigned, first version | 24.1 s | 6.3 GiB |
| unsigned, with one thread checking while the others wait | 9.8 s | 3.0 GiB |

In the first version, all four threads that read ahead downloaded each object. The signature costs 0.8 ms for each compressed MiB, in a read, in an upload, and in the reading before recycling. That is a fifth of a core at peak if nothing compresses, on threads that no message waits for.

**Tests.** `ForgedObjectTest`: its 15 cases with a forgery fail if the checks are taken out, and its 3 with released objects pass either way. `ListOfStoresIT` changes a message under both CRCs on real processes.
