# Naming the busiest gateway and the slowest reader

**Problem.** An independent check found that no verb, metric or log named a gateway that sent nearly all the traffic, or a reader that had fallen behind. A reader of shared memory that
stopped polling was not seen at all. The lists had to cost nothing on a message's path, and hold up no thread with 4,000 gateways and 5,000 readers.

## Where each figure comes from

The rejected options were reasoned about, not built.

| figure | chosen | rejected |
|---|---|---|
| messages a second | two readings of each client's last sequence number, which the leader keeps anyway | a counter for each client in the lanes: one more cache line a message |
| bytes a second | the lengths of the client's last 32 frames, read from the term buffers by the thread that asks | a session's forwarded bytes, which cannot be split among gateways that share a connection; the gateway's own count, which a faulty gateway may get wrong |
| held back | the gateway adds up its waits in the branch for publishers that were lately pushed back, and sends one byte in its presence reports | the leader's credit for the session, which does not show whether the gateway wanted more |
| a UDP reader's position | what it already reports | |
| a shared-memory reader's position | one store a poll, into a memfd that it has passed to the server | a datagram each second: a system call in the reader's loop, and silent exactly when the reader hangs |

The server reads those memfds with `pread`, because unmapping one would interrupt all of its threads. It finds dead readers by trying to add `F_SEAL_WRITE`, which the kernel refuses while a writable
mapping exists. That needs no connection, and works across PID namespaces.

## How the lists travel

Datagrams to the consensus thread or a feed would have reused their authentication. But 5,000 rows are over 200 datagrams on threads that carry messages, and on a full feed the operator's
session would displace a reader's. So the lists go over the metrics port, whose thread carries nothing. They say what each broker sends, so they need an admin key.

## Cost

One run of `bench --rate 1000 --gateways 4000 --subscribers 5000`, on a shared 32-core machine, with both verbs in a loop. Each list had every row. Processor time is summed over the three nodes.

| | on the `metrics` threads | the whole verb, with its JVM's start |
|---|---|---|
| `clients`, which fetches two lists | 10 to 43 ms; 76 ms the first time | 1.9 to 2.0 s, of which 1 s is its interval |
| `readers` | 23 to 28 ms; 43 and 230 ms the first two times | 0.9 to 1.0 s |

Looking for dead readers among 5,000 takes 9 ms a second, on the `roster` threads.

That run's p99 was 147 ms, and a control without lists had 689 ms while the machine's host took cores away, so neither says anything of stalls. A third run put the gateways on 40 sockets, and
alternated 2.5 s without lists and 2.5 s of both verbs back to back. These are the bounds of the leader's histogram of requests, from about 250 samples each:

| | p50 | p99 | slowest |
|---|---|---|---|
| without lists | 1, 1, 0.5 ms | 2, 1, 2 ms | 2, 2, 2 ms |
| with lists | 0.5, 0.5, 1 ms | 2, 5, 5 ms | 2, 5, 5 ms |

The tail is a bucket higher in two rounds of three. The verbs' JVMs started on the nodes' own cores, and their share of that was not separated. No run had an election. Lists were not timed at the peak rate.

## Mistakes

- A first run, on an overloaded machine, listed 9,261 rows for 5,000 readers. A reader of shared memory that is behind also reports over UDP, for an older gauge, and was listed twice.
- The test for that found another: a reader that never polled after subscribing had stored no position, and was not listed.

## The dashboard

Grafana could not be installed. Each panel's query was instead run in Prometheus against a live cluster with a flood, a slow reader and a slow disk, and drawn in the dashboard's grid. That showed three faults.
The panel of stages was dominated by a slow follower's disk, which delayed no commit, so it now has only the requests' stages. The bottleneck was the last panel. And the panels of readers missed those
on shared memory. How Grafana lays out the file is still unchecked.
