# One host name that did not resolve stopped everything from starting

**Problem.** An independent check removed one of three names from the resolver. `status`, `pub` and the restart of a healthy node all failed with
"'kc' has no IPv4 address", though the other two nodes were a majority. When the name came back at another address, that node was still a
candidate 40 s later, since its peers sent to the old one. Under Kubernetes both are routine: a dead pod's name goes, and returns at a new address.

The cluster file was resolved once, name after name, as it was read, and the first failure ended the process.

**Why our tests had missed it.** Every test wrote addresses, or `localhost`. The simulator hands in addresses, so names never reach it. We had
thought of a bad name as a typing error, for which stopping is right, and never as the way in which a host fails.

| option | why, or why not |
|---|---|
| Leave an unresolved node out of the list | Node ids are places in that list, and the node could never be reached later |
| Look names up in the protocol, when a peer is silent | A look-up can block for 5 s or more, against an election timeout of 30 ms, and every caller would need the logic |
| Give each name a stand-in from a reserved range, and translate in the socket | Shared memory is found by the feed's address, which all processes of a host must agree on, so names that do resolve must keep their real address. Those could then never move |
| Keep the real address, and translate the old one to the new one in the socket | Pods reuse addresses. An answer to a client that has a dead node's old address would be sent to the node |
| **Put a number for the name in the address's 16 spare bits, and translate in the socket** | Only what was written as a name is ever redirected. The protocol is unchanged, and the IP address is still there for shared memory |

Only the last was built. `HostNames` is the table, and `ResolvingSocket` reads one volatile field from it for each datagram. With addresses
alone there is no wrapper and no thread. Each look-up runs on a daemon thread of its own, so one that hangs delays no other.

**Choices within that.**

- A start waits 1 s for all names, and after that only until one node has an address. A node waits for its own name however long that takes.
- Only names that were sent to in the last second are looked up again, so a client does not ask about relays that it never uses.
- A name that stops resolving keeps its address. Otherwise an outage of DNS would stop a healthy cluster.
- The JDK keeps an answer for 30 s and a failure for 10 s. The `kestrel` command lowers those to 5 s and 1 s. The library leaves them
  alone, as they belong to the application's whole JVM.

**A wrong guess.** `HostNamesIT` at first never saw the third node join, and we suspected the JDK's negative cache. The same steps by hand
worked. The test had moved the node to 127.0.0.2, which is where the test harness holds its claim on the ports, so the node could not listen.

**Left.** A node whose own name moves must be restarted. A client found shared memory by the address that a name had at its start, which was
[hang-87](hang-87-shared-memory-under-a-names-first-address.md). Nothing was tried against a real DNS server; the tests use a hosts file, and a resolver that is handed in.
