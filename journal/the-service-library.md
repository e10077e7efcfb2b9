# The service library

## The problem

In an independent trial, an order book of 47 lines needed 177 of plumbing: numbering and settling outputs, snapshots, ticks and liveness.
With the library, `Quotes.java` has a standby, a timer and cancel-on-disconnect, and its only plumbing is one statement in `main`.

## Choices

| question | chosen | the other way, which was not built |
|---|---|---|
| Who publishes? | Every copy, as twins. A death needs no detection. | One primary spares the leader a comparison for each output, but each death costs a timeout. |
| Who compares? | Each copy, with what it reads back. The leader compares only what races. | Leaving it to the leader makes a replay a look-up in the archive for each output, and allows no copy that only compares. |
| One subscriber or two? | Two, for inputs and outputs, each paused by its own queue. A second cluster for the outputs then costs three lines. | With one, a replay of an hour in which no copy ran must hold that hour's outputs in memory. |
| Where is "complete" said? | In a trailer of 8 bytes, which also names the input. A second flag serves readers of one topic. | A closing message would double the outputs. |
| Where are snapshots? | In a folder. | In the stream they could be fetched from anywhere, but gigabytes would pass through the orders' path and stay in the audited log. |

A snapshot is completed only when its outputs have been read back, since a copy that starts from it never makes them again.

## What went wrong

All of these runs were `bench --rate 1000000 --service-copies 2` on tmpfs, on a shared machine whose hypervisor stole 1 to 15 s of processor time a run. They show causes, and are no figures for the product.

- **The results fell seconds behind.** In a profile, 41% of a copy's thread was one load in the benchmark's own service, which touched a random word of 64 MiB for each order.
  The service now touches one word for each client, and still saves 64 MiB. That made the workload easier, and the library no faster. A real engine has to fit its cache misses into
  the rest of the microsecond: offering and polling the connection took 19% of the thread, and reading the stream twice took about 24%.
- **A copy's death showed.** The p99 of results was 5.8 ms in the second before it, and 214 ms in the second after. The leader remembers where a client's last 8,192 messages are, which is 8 ms
  at that rate. A twin whose offers are once later than that has them looked up in the archive, which makes the next ones later still. The other copy hides this for as long as it lives.
  With `Publisher.confirmThrough`, a twin now drops such offers if it has itself seen them in the stream. `ServiceTest` holds the leader's archive for 10 s: without the call the survivor
  does not answer within 20 ms, and with it, it does. The look-ups were not counted in the real run, so that they caused its 214 ms is inferred.

## Copies that stay behind

In a run at the peak on a crowded host, both copies published nothing for 50 s. A copy offered outputs, and asked for the time, only with less than 1 MiB of the stream unread, which is 4 ms of the peak.
That rule spared the leader the look-ups described above, but its goal moved with the stream. `ServiceTest.copiesThatStayBehindStillPublishAndFireTimers` holds one or two copies 3 MiB behind, over shared memory and UDP. All four cases failed.

| option | verdict |
|---|---|
| A larger limit, or a limit in time | Not built. It only moves the lag at which a service falls silent. |
| No limit | Tried. A copy that caught up after a pause sent 49 duplicates (33 over UDP), and at the peak each could be a look-up. |
| Offer freely for as long as the leader says that the offers are new | Sketched only. It adds no delay, but a copy that is paused in that state wakes up offering the past. Old offers fail as `NOT_COMPARED`, which the sketch did not count as duplicates. |
| Fix the goal where the stream ended when the wait began (`CatchUpGate`) | Chosen. What another copy published earlier lies before that goal, so the paused copy sends no duplicate. A level copy behaves as before. |

Each half is needed: with the new rule for outputs alone, all four cases still fail, on the timer. No test fails if timers are not held back at all.

The price is a delay of up to twice the lag, only while every copy is behind. The real run was not repeated, so that this rule caused all of its 50 s is inferred. A copy that reads more slowly than the stream grows still falls ever further behind.

## A trial from the guide

Someone who had not seen the library wrote a sealed-bid auction from the guides and from `Quotes.java`, which they link. It has a standby, a timer and cancel-on-disconnect in 32 lines.
Three are plumbing (`main`), five are imports, and seven save and load its own state. It ran at the first attempt on three nodes. One of two copies was killed before the timer was due, and each of five outputs entered once.

The guide alone would not have been enough: it did not name `ServiceRunner`, gave no handler's arguments, and did not say that timers are saved for you. It does now.

## Snapshots on a fresh host

A fresh host needed a shared folder, or an operator with a file. The cold tier's `Store` does not fit directly: it puts an object from one buffer of under 2 GiB, and would make the
library depend on the archive and zstd. So the library has a small interface on files, `SnapshotStore`, and `BucketSnapshots` implements that with the cold tier's `S3Store`, in parts of 16 MiB.
On an idle stream, two copies save different bytes at one position, and their parts could mix. So each upload's name has a random part.

## In chaos

Two copies run as processes in every round. During each episode, one or both are killed and restarted, or one is paused. That is no new entry in `Fault`, which would have changed the faults of every seed,
and would have struck the copies only while the nodes were well. `ServiceAudit` works out the outputs from the stream, with timers of its own. A third copy that only compared would have shared the library's mistakes.

Three runs (seeds 7, 1, and 7 with only the heaviest faults) had 22 episodes. They compared 50,585 outputs and fired 10,777 timers, and broke no promise. Two bugs were then planted in the library, one at a time:

| planted bug | caught by |
|---|---|
| A snapshot forgets its timers. | The restarted copies themselves, which stopped and named the input. The run reported their deaths. |
| Some timers fire twice, in every copy alike. | The audit and the checker, at output 85. Copies that agree cannot see this. |
