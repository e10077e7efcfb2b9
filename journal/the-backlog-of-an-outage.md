# The backlog of an outage

**The problem.** `peak-outages` ran at 2M messages a second for the first time, on fed69beb5 and a quiet host. It leaves no majority for 9 s, and 3 s later for 5 s more. Five rules failed.
One gateway was first served 34 s after the outage, 912,771 outcomes came late, and the leader called live gateways silent. Nothing was lost or doubled.

## The trace

The nodes' logs showed nothing amiss. In the record, whole seconds had no outcome and no accepted message on any of the load's eight threads, for up to 7 s on end, and the gaps grew. So the gateways' process stood still, and `silent` was true.

11.1M messages had timed out. `LateAnswers` kept a copy of each, to answer its retry: five objects, about 300 bytes. That is 3.3 GB, in a heap of 4 GB that also had the recorder's own data.
The run had no log of its collections, so that they were the stalls is an inference from this sum. The bound was for each connection, 13 MB, and there were 400. The scenario had passed at 200,000 a second.

And why 11M? Every connection is granted what the whole cluster commits in two horizons, so that any can burst. That is megabytes, and the grant lasts through an outage. So even the lightest gateway went on accepting until its outbox was full.
All of those must be sequenced afterwards, though nobody awaits them, before a gateway's first new message.

## The changes

| change | by itself |
|---|---|
| A message that has timed out is known by 128 bits of its SHA-256, in one array. | 40 bytes for 300, and no object for the collector to trace. Counted, not measured. |
| While its oldest request has timed out, a connection has at most the first credit of 256 KiB. | In `OutageBacklogTest`, a light gateway accepts 5 s of its traffic in an outage of 20 s, where it accepted 17. For the audit's load that computes to 4.4M messages for 11M. |

A message that is held back fails as never sent, which serves its caller better than *unknown*.

| not built | why |
|---|---|
| Copies in a ring outside the heap | That is exact, but 8 MiB for each connection, to be touched for the first time in the middle of an outage. |
| A hash of 64 bits, in a library's map | A collision would give a retry another message's position. |
| Passing a retry over by its number alone | A retry with other bytes could then share the outcome of a kept first copy. |
| Smaller grants for light gateways | A burst after silence would wait for its credit. |

## Runs on a crowded host

`peak-outages` then ran twice at a lower rate, on 12 cores that other work also used, at a load of 140 to 250. Both were already too slow before the first fault, so they say nothing about speed. A run at 2M was given up for the same reason.

| rate | unknown outcomes | late outcomes, or live gateways called silent | all served after | rules that failed |
|---|--:|---|--:|---|
| 750,000 | 2.2M | none | 12.8 s | rate, waits, the return within 10 s; a service's copy that started in the outage gave up |
| 600,000 | 1.3M | none | 11.3 s | rate, waits, the return within 10 s, the relay's use |

The earlier build was not run at these rates, where its heap might have sufficed too.

## At the peak again

On the quiet host, at 2M a second, **all 29 rules held,** in one run. Every gateway was served within 6.7 s of a majority's return, and the longest wait with a majority was 2.9 s. 6.0M outcomes were unknown, over two outages.
An attempt just before had no verdict, as the audit failed to restart one node. The two changes were not run apart.
