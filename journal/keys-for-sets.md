# A key for a set of topics

**Problem.** A key could read one range of topics. A customer who pays for 50 symbols needed 50 keys and 50 subscribers, or a key for everything between the first symbol and the last.

A grant travels in the clear in four messages, each of which must fit 548 bytes, and nodes keep no list of keys. A set of 1,000 topics takes 16,000.

| option | verdict |
|---|---|
| A few more ranges in the grant | It moves the limit from 1 to about 20, and makes every `Hello` longer. Not built. |
| The set in the log, by key ID | `key add` would need a running cluster, and every checkpoint would carry every customer's symbols. Not built. |
| A Bloom filter in the grant | Its false positives are leaks. |
| A Merkle root, with a proof for each wanted topic | It hides the rest of the set from a relay, which nobody asked for, and a reader of its whole set would send more than the set. Not built. |
| **A digest in the grant. The reader shows the set with its filter.** | Chosen. Lanes, tickets and status need only the digest. A relay checks the set without asking a node. |

- **The digest takes the place of the range's two words,** and a bit of the old flag's byte says so. No message grew. The flags are a term of the key's secret, so a range cannot pose as a digest, and a node of 0.2.0, which
  reads the byte as a boolean, derives another secret and refuses the key. A key with one range is byte for byte what earlier releases made.
- **128 bits are too few against a birthday search,** by a customer who chooses the set that it asks for and keeps a second set with the same digest. So the key's random ID salts the digest, and a renewal computes it again.
- **A server that has only the digest treats the set as empty,** so any code that forgets to check fails closed.
- The set for writing stays one range, as the leader would have to learn the set before its first request.

## Getting the set to the feed

A filter used to be one datagram, sent again with each request for an offer, and never acknowledged. The largest filter with its key is now 667 datagrams of the size that every path carries.

The feed asks for the parts that it lacks, 64 for each of the reader's usual requests, and goes on round the list without waiting for those on their way. So the reader keeps no state, a new session
needs no special case, and distance adds only one round trip. Answering each burst with a demand at once was rejected: with a request every 20 ms on a path of 80 ms, the chains of bursts would multiply.

## Tests

A subscriber drops whatever it did not ask for, so no test through it can see a leak. The simulator's `LimitedReader` reads below that, and checks every frame against the key's set and the position of its revocation.
One in five shows a larger set than its key's.
