# Real object stores: stalls, credentials, latency and size

**The problem.** An independent check compared the S3 client with Amazon's documents, and showed each mismatch against a mock on loopback. Nothing here ran against a real bucket.
Object Lock and locked versions had been [mended before](bugs/loss-150-expiry-trusted-a-listings-order.md), and the case of Object Lock still held. All timings are from a busy host.

## A stalled upload

A server that stopped reading one HTTPS upload wedged the node: after 393 s it was 53 MiB behind, with no room. `HttpURLConnection` aborts by closing the TLS socket, which waits for the blocked writer's lock.

| option | result |
|---|---|
| Keep that client, and abort sooner | Tried. `StalledCallTest` still hangs. |
| Apache's client, which closes the TCP socket under TLS | Chosen. A PUT of 32 MiB over HTTP takes 70 to 90 ms of processor, against 86 to 99 before; a GET takes 22 to 27, against 24 to 26 (three alternating runs). |
| Abort after 20 s without progress, not after the attempt's 5 minutes | Added (`PacedUpload`). Time spent waiting for the link's pacer does not count. The same case now ends 0 MiB behind. |
| Kill the client's process if a call takes 10 minutes | Added (`AgentWatchdog`), for hangs outside HTTP, such as a `credential_process` that never ends. |

The new client first failed the test of SOCKS proxies, as the JDK's sockets ignore `http.nonProxyHosts`. That list is now passed on to them.

## Credentials

The jar lacked the SDK's modules for web identities, roles and single sign-on. Adding them is not enough: the SDK's chain passes over a source that fails, and ends at the host's own role.
`Credentials` therefore ends the chain at the web identity or profile that is set up. The first mock of a container's endpoint left out `Expiration`, which the SDK turns out to need.

## Expiry at 100 ms a request

Twice the peak makes 8 segments a second. Expiry deleted 0.6, in short rounds.

| change | gain by itself |
|---|---|
| Date a round's segments by binary search, not each in turn and twice | From 10.1 calls a segment to about 4.1 (computed from the next row) |
| Read the store's identity once for 64 segments, not for each object | 2 calls fewer; the simulator counts 2.09 with both |
| Check locks ahead, and delete an index together with the next segment's data | From 4 round trips a segment in the S3 client to 1 |

Real nodes now delete a backlog of 590 segments at 8.5 a second. The floor for this design is 10: one round trip a segment.
A short backlog is slower. At 50 ms a request, 18 segments took 5.9 s, or 3.1 a second, of which 3.8 s passed between the first read of an index and the first deletion. On overloaded cores it was 1.9 a second.
That start does not add up from round to round: [at a steady 4.5 segments a second](check-of-the-release.md#does-expiry-keep-up), expiry did not fall behind.

`DeleteObjects`, or a window of parallel deletions, would be ten times as fast or more. Neither was built. Any one deletion may be refused, as by a policy, and the later ones would then have left a gap behind
the object that stays. The manual promises that there is none. The price is that buckets of a list share those 10 a second.

## Listings

With delete markers at the front of the prefix, a listing took over 20 s and failed every time, so no message was taken after a total power loss. The same case now takes one after 22 s.

- A listing passes `start-after`, unless the server refuses it. What a start asks takes 1 request at 10 million segments, where the list of folders has 11 pages.
- The start's question whether the store has any segment is asked at the newest recycled segment first.
- The retry of a listing may be silent for 160 s, so expiry gets through too.
- A listing stops early on Amazon's ordinary buckets, and on any server that has once given a whole listing of several pages in order. A round of expiry then lists in 2 requests, not 14.
  Narrowing the prefix digit by digit would need no trust in the order, but takes up to 60 requests to prove that nothing sorts earlier.

## Growth with the number of segments

Calls to the store in the simulator (`ManySegmentsTest`):

| | 256 segments | 8,192 segments |
|---|---|---|
| a start of all nodes, until the first acknowledgment | 27, in 71 ms | 27, in 77 ms |
| a seek by position | 5 | 5 |
| a seek by number, which is a binary search | 27 | 40 |
| 30 s of expiry with nothing due | 24 | 18 |
| expiry, while a reader waits in a hole of a quarter of the stream: before | 6,830 | 205,230 |
| the same, now that a listing finds the hole's end | 803 | 803 |

Still linear: a folder store reads one directory entry for each 64 GiB at every listing, and a process lists all folders once on a server that is not Amazon's.

## Verify

It read one stride at a time: 5.2 MiB/s at 100 ms. `ColdReadAhead` keeps 64 strides and 64 indexes in flight, which allows 640 MiB/s. The walk itself stays in order, so the first finding is still the lowest,
and a read that failed ahead of its turn is made again. Through the mock, which is one Python process, three runs over 608 MiB read at 39, 208 and 262 MiB/s from the first request to the last. The host had twice as much work as cores, and the first span may include the nodes' scrub. The limit on a quiet host is not measured.

## A start waited for a sleeping thread

After other changes of timing, `ManySegmentsTest` counted 27 calls for a start on 8,192 segments, and 15 on 256. The first guess was that the count ended too early to
take in the followers' calls. A longer window gave the same numbers, and the test was restored. A trace showed the cause: nothing woke the thread that compares the log with the store,
so the leader's comparison came up to 30 ms after the election, and meanwhile the followers made theirs. Asking for a comparison now wakes that thread.
