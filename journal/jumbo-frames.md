# Jumbo frames that need no setting

**Problem.** Since [encryption](choosing-a-cipher.md#what-it-costs-a-cluster), the threads that carry the whole stream alone set the highest rate: each replicator, and a follower's consensus thread.
About a third of their time is paid for each datagram and not for each byte. Most data centres and clouds carry packets of 9,000 bytes, but `mtu` was 1,500 unless an operator raised it, and raising it also changed every client's path.

## Options

| option | verdict |
|---|---|
| Default to 9,000, and let `PathMtu` find the truth | A host with 1,500 would fragment every datagram, which works and is slow, so nothing would ever be found. A path that drops them stalls for six requests and then starts from 576. |
| Let every session agree on its route's MTU, as TCP's MSS option does | It would help relays too. But each client behind a tunnel would stall once in each session, and a gateway's pace and a multicast group depend on one size. Not built. |
| One AES-GCM record across a run of datagrams, as in TLS | It would help at 1,500 too. But a lost datagram would lose ten, and a forged piece could spoil a record before anything is verified. Not built. |
| Probes of padding, which the follower confirms | No message would ever wait for a lost probe, but it needs a new message and a new field. |
| **The route's MTU as the limit, and the log's own datagrams as probes** | Built, for replication only. The follower needs to know nothing but a larger buffer. |

Loopback has an MTU of 65,536. The limit of 9,000 keeps a benchmark on one host from showing a gain that no network gives.

Repairs never use the larger size, and any loss ends its use. So a path that shrinks needs no diagnosis: it costs one round of repairs. A lossy path ends up at 1,500, where it was before.
The route is asked again once a second, so an ICMP message or a changed interface is heeded, and the kernel fragments for that long at most.

## What it gains by itself

One build with `--set mtu=1500` and without, on a quiet VM with 32 cores of an EPYC without AVX-512, and with libgcrypt. Runs were `bench --dir /dev/shm/D --warmup 6s --seconds 5 --subscribers 0 --set disk_budget=1GiB`. A star marks a profiled run.

| offered | at 1,500 | found |
|---|---|---|
| 6M from 400 sockets | 4.2M\* and 5.3M sequenced | held twice; p50 / p99 of 1.5 / 6.5 and 2.5 / 11\* ms |
| 10M from 8 sockets | 4.4M, 4.5M | 5.7M, 5.0M\*, 6.5M, 6.0M |
| 2M from 400 sockets, p50 / p99 in µs | 351 / 1,233 | 313 / 1,280 |
| the same with only the JDK's cipher | 755 / 4,964 | 639 / 4,575 |

With `mtu=9000` for the gateways too, 10M from 8 sockets gave 5.7M\*: no more, as the follower was the limit.
The JDK's cipher held the peak here even at 1,500. The earlier 1.9M was taken under an offer of 8M, on a contended host; but [a later run](a-second-receiver.md#what-it-gains) at 1,500 reached only 1.4M.

## On a real kernel

In a network namespace of its own, with the nodes on loopback:

- At 1M a second, the interface's MTU fell from 9,000 to 1,500. The kernel made fragments in the next 1.2 s, and none afterwards. The longest wait was 18 ms.
- At 500k, a firewall silently dropped every packet over 1,500 bytes for 4 s. It dropped 34, and the longest wait was 8 ms.

Neither run had an election or a wrong answer.
