# System calls without garbage

**Problem.** A leader's limit is packets. The JDK's channels send one datagram a call, and offer neither `sendmmsg`
nor segmentation offload, so sockets go through `java.lang.foreign`. That path must also allocate nothing.

**Errno.** Capturing errno means handing a memory segment to every call. The message path turned out not to need it: a
failed receive means that nothing waits, and a failed send of a coalesced run is retried one datagram at a time, which
is right whether the route cannot segment or the destination is bad. Any failed disk call is fatal, and errno only
words the message. So hot calls take six plain words and capture nothing; only set-up calls capture errno.
`UdpNetworkTest.nothingIsAllocatedEvenWhenCallsFail` and its twin in `FolderDiskTest` hold this at zero bytes.

**Cost.** Loopback on one 32-core virtual machine, two runs each, beside a C program on connected sockets:

| | C | `UdpNetwork` |
|---|---|---|
| round trip, spinning, p50 | 4.9, 4.9 µs | 5.3, 5.1 µs |
| round trip, spinning, p99 | 8.3, 7.6 µs | 11.8, 6.6 µs |
| round trip, sleeping, p50 | 64, 60 µs | 64, 62 µs |
| one datagram of 152 bytes | 1.62, 1.62 µs | 1.95, 1.94 µs |
| 44 of 1,408 bytes, segmented and coalesced | 3.4, 3.3 GB/s | 5.2, 5.4 GB/s |
| the same through `ImpairedNetwork` (1 ms, 1% loss, 1% reordering) | | 2.9, 3.0 GB/s |

The C receiver takes one message a call and ours up to 32, so the fifth row does not compare languages. The lesson is
in the third: waking a sleeping thread costs about 28 µs here, ten times a hop, which is why threads spin after work.

**Not measured, but chosen.** Sockets join an epoll set only once `select()` is used, since membership adds a callback
to every send. Injected jitter keeps datagrams in order, because reordering has a setting of its own. Regions are
unmapped with `munmap`, since closing a shared `Arena` makes a handshake with every thread.
