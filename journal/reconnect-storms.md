# Reconnect storms, and who has a place beyond max_sessions

An independent check made 4,000 gateways crash and reconnect at once. Messages waited for 2 to 6 s, each node allocated
about 2 GB, and leaders were voted out. It also found that with more gateways than `max_sessions`, a fail-over locked out some that had been served.

All figures are from three nodes and one load process with 4,000 sockets on one 32-core virtual machine, unless they say otherwise.
The collector has [its own entry](garbage-collector.md). With everything together, the longest wait in four storms was 367 to 411 ms, with no election.
Of that, the load process takes about 150 ms to close and make its connections, and the probe 70 ms. A lane is busy for about 40 ms.
On a busy machine the first storm of a run took 0.7 to 0.9 s, probably because its code is not yet compiled. In one such storm, beside 12 cores
of other work, the leader was still held up for 63 ms. It kept the lead, and the cause was not traced.

## The causes, and what each fix gains

| cause | how it showed | fix | gain by itself |
|---|---|---|---|
| Dead sessions kept their places for 2 s. | by design | A gateway takes its own place back. | In the simulator, from over 2 s to under 0.2 s. |
| Every Hello looked up a cipher, and a MAC for each derived secret. | 47% and 41% of the bytes in an allocation profile | One MAC for each thread, and one cipher for each acceptor, which take new keys. | A Hello now leaves about 2 KB. A storm leaves about 90 MB, with the next two rows. |
| A refusal built a session, and swept the whole lane. | reading | Room is asked for first. A lane sweeps only if its oldest session could be silent enough. | not measured alone |
| Each session had 64 spare gap objects. | 256,000 objects and 12 MB, the largest item of the live heap | They are made on first use. | A pipe is 1.3 KB, and was 3 KB more. |
| New rings were zeroed: 0.5 MB a session on a node, and 1.2 MB a connection in a client. | Making the connections took 2 s, on three threads. | Only the first 512 MiB are touched. | 0.12 s, on eight threads. A node's anonymous memory no longer reaches 2.8 GiB. |
| The leader formatted up to 512 log lines about fences on the consensus thread. | Leaders were held up for 39 to 103 ms even with no collection pause, each while it logged. | All of a server's lines are formatted on the log's thread. | From 2 elections in each of two runs to none. |

The last row was a surprise. The log was already written by its own thread, but a line is too rare to get compiled, and took some 150 µs
in the interpreter. Each new leader had a fresh allowance of 512 lines, so one election led to the next. The 400 gateways of the usual
load could have caused it too. A smaller allowance would have hidden it, and lost lines that an operator needs.

Rings that are never touched would be simpler, but a busy gateway would then take page faults in its first burst, which is a fail-over.
The budget covers 400 gateways. Quiet sessions beyond it use one page of each ring, as an empty ring rewinds.

## Replacing a dead session

| design | verdict |
|---|---|
| A shorter timeout on a full node | A served gateway that pauses for 200 ms would lose its place to any stranger. |
| Evict whoever has the same key | Thousands of gateways may share one key. |
| Evict whoever has the same key and client ID | That connection may be alive and carry other gateways, and two live ones would evict each other in turn. |
| The same, after an unanswered probe | Chosen. It costs 70 ms and three more Hellos, and only on a full lane. |

A session belongs to one lane's thread, so the newcomer must reach that lane. Hashing the client ID to a lane needs no shared state, but
4,000 gateways in six lanes of 683 would overflow some (the deviation is 24), and it would decide how busy gateways spread. So the lanes share a
`LaneDirectory`, which also passes over full lanes. The plain client connects before it knows a client ID, which is why `Carrying` exists.

Twins name no gateway, as they are meant to live side by side. Their dead sessions, and those of a client that only asks who holds an ID, still take 2 s.

## Keeping places through a fail-over

Each node admitted whoever came first, so the three admitted different sets. Putting the set in the log would make a place cost a commit.
Having followers evict those who do not claim to be served needs a flag on every keep-alive, and leaves the surplus knocking at every node.
Instead, a client that the leader refuses leaves the other nodes. The served are no more than the places, so all of them then fit everywhere, within one retry of 160 ms.
This trusts the client, but a key that ignores it can keep only its fair share. A fail-over within that retry can still leave a served gateway out.

## What else can hold up heartbeats

| suspect | finding |
|---|---|
| The link scheduler's lock | The consensus thread took it for each peer's report, and feeds take it for each turn. It now drops the sample if a feed is inside. It can still wait if a feed enters and loses its core within the same few instructions. `ReentrantLock.tryLock` would close that gap, but allocates when feeds contend, and protocol code may not use that package. |
| The log | It took the locks of a date format, a print stream and a queue. None is left on a worker's thread. |
| Status inquiries | They run on the consensus thread, at most 4,000 a second and 64 in a burst. Left as they are. |
| Metrics | They have their own thread, make at most 20 pages a second, and ask for no stack trace, which would need a safepoint. |
| The locks of segments and of the commit record, which are held across disk writes | By reading, the consensus thread takes them only while a loss is being accepted. |
| A subscriber's handshake | It shares the acceptor's savings, but a refusal still builds a session first. |
