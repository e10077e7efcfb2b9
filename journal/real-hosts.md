# Faults of real hosts

An independent check tried other systems' bug reports on Kestrel. Three of its six scripts already held when this work began: an unread
stderr, leaked connections at `ulimit -n 256`, and an accented folder. This entry covers the other three, and some smaller findings.

## Closing from another thread

A shutdown hook that closed a `Subscriber` unmapped the stream under the polling thread. On one core, the second try ended in SIGSEGV.
`Connection` unmapped its pipe in the same way.

| option | cost for each poll or offer | verdict |
|---|---|---|
| Leave unmapping to the collector | none | Not built. It ends the crash, but two threads could still report one outcome, and a dead node's memory would stay pinned. |
| Only set a flag, for the next poll | none | Not built. A thread that never polls again would leak everything. |
| A compare-and-set on entry and on exit | 14.6 ns | Too dear for each offer. |
| Dekker's flags with an asymmetric fence | 1.0 ns | Chosen, as `BiasedCloseGuard`. |

The costs are from a warm loop of 30 million calls on a busy host; no whole-system run was made. The closer makes every thread fence by closing an empty
shared `Arena`, which HotSpot does with a handshake. It then waits for the call in progress, but only for a second: a handler that calls
`System.exit` waits for the hook. Sockets that another thread closes are handed to the network's owner, as its other clients share the send batch.
Afterwards none of 35 JVMs crashed. The guard covers `poll`, `offer` and the lag methods, which touch mapped memory. A `Network` itself is still its owner's to close.

## A path that drops long datagrams

Behind a path that silently dropped packets over 1,400 bytes, a 2 KB message timed out, a replay got 0 of 10,000 messages, and the leader was voted out in vain.

A padded handshake would have needed a change to three protocols, and would miss a path that narrows later. All three flows send through
`SendWindow`, so `PathMtu` lives there and needs no new message. After six requests for the same first gap, it falls to 440 bytes of stream for each datagram. It then searches upward with
the stream's own datagrams, to within 16 bytes. Random loss can raise a false alarm, so every other probe has the full size. A healthy path pays a comparison or two for each datagram.
With this change alone, the message and the replay got through, with no election.

One test failed as a result. It modelled a source that supplies nothing by dropping datagrams of 600 bytes or more, and such a path now carries the stream.
It now drops from 400 bytes, and a new test holds that a relay behind the 600-byte path gets everything.

Not done: no counter or log line shows that a path was narrowed. Datagrams outside the three flows, such as a status inquiry, keep their size.
A reader of topics has not been tried on a narrow path. Probes are measured in bytes of the stream, so its sparse datagrams may lift the limit too soon.

## Addresses

With a host's own name at 127.0.1.1, no cluster formed and `doctor` passed. Listening on every interface instead would expose ports that nobody asked for.
So `AddressCheck` refuses loopback when another node is on another host, and refuses multicast and broadcast addresses.

## Files as people save them

Schedules are now parsed by Jackson's CSV module, whose siblings were already dependencies. Of 43 generated variants of a schedule, 27 gave the expected
result, 16 were refused with the cause, and none was misread. The refused ones have cells that are no plain numbers, or lack a column or rows. `1.500` in a file with
semicolons is refused, as it may mean 1500. Of 25 variants of a cluster file, 21 gave the expected result; an empty file, an empty value, a Markdown fence and bare CRs are refused.

## Mended from reading, and not run on such a host

- `MADV_REMOVE` now starts at a boundary of the kernel's own page size, for hosts with 16 or 64 KiB pages.
- `statx` is called by its number, for C libraries that lack the function.
- The systemd unit starts after `time-sync.target`, and its advice on `ReadWritePaths` and credentials is corrected.

## Datagrams that await ARP

Datagrams for a dead host on the same subnet wait for ARP, and count against the socket that all peers share. This was reproduced with a bare UDP socket on a veth pair, not with a cluster.
Every 2 ms, for 3 s, it sent 100 bytes to each dead address and to a live one:

| `wmem_max` | 1 dead host | 2 | 3 |
|---|---|---|---|
| 212,992 | no send to the live one refused | 1,072 of 1,500 refused, in one run | 1,176, in one run |
| 4 MiB | none | none | none |

So a leader of five that is not root could lose its live followers for seconds after two hosts die. At first only `doctor` warned of this. That is no fix under defaults, so every socket now has a `SilentHostLimiter`.

| option | verdict |
|---|---|
| A socket for each peer | Not built. A feed would need thousands, and answers must come from the port that was asked. |
| React when a send is refused | Not built. The buffer is then stuck for up to 3 s already. |
| Always send little to a silent host | Not built. It would slow a restarted process, whose host answers ARP, and a replicator, whose answers go to another socket. |
| Ask the kernel's ARP table | Not built. It is exact, but means reading thousands of lines on the consensus thread. |
| **Limit silent hosts only while the buffer fills** | Chosen. Beyond a quarter each gets ten datagrams a second, and beyond half none. A host's first datagram lifts the limit. |

`DeadNeighbourTest` repeats the experiment with the product's socket. Of 2,000 datagrams, the live host got 511 beside two dead hosts and 25 beside forty. It now gets all.
A send to a host that is heard costs one look-up in a hash set and no system call. Not covered is a host that can be heard but answers no ARP request, as on a link that works one way only.
