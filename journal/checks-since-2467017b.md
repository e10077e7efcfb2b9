# The fixes since 2467017b: the last checks

All of these ran on 2c8a1413, on a crowded host. They were not repeated after the fixes that followed it.

| check | result |
|---|---|
| The 124 cases that showed the bugs of 2467017b | 102 held. One expects an answer that wrong-224 showed to be false. 21, mostly of FIX and services, gave no verdict, as they make a key without `--read` |
| The 168 cases that showed those of 9013643 | 166 held. Two leave `--accept-loss` in place between two losses, and held once they followed today's steps |
| Clients' records: 9.65 million messages under 104 faults, mostly on five voters and a standby | Nothing was lost, moved, doubled or altered. It found hang-820, wrong-821 and slow-822. Messages also timed out with a majority up, which was not traced |
| `ops/drill` | Every acknowledged message was in place after each step |
| 92,000 new simulator seeds, from 2100000001 | [At least 15 failed](bugs/other-843-the-simulators-failing-seeds.md). None of those reported a lost or altered message |

## Leads


## A run at the peak that fell behind

One of three runs of 2c8a1413 at 2M a second sequenced only 1.45M, with a p99 of 11 s. We blamed [slow-721's fix](bugs/slow-721-one-burst-earned-the-next.md), and found nothing to bear that out.
After all nodes had been paused for 1.5 s at the peak, the release, 2c8a1413 and a build without that fix each made up the backlog within 2 s, in two runs each.
On a freshly started VM all three fell behind in their first ten seconds, before segments are recycled, and the two that were rerun with a longer warm-up did not. Storage that is slow when first written is a likely cause, but that was not shown.

It did not recur in eight more runs of each, alternately, of `kestrel bench --rate 2000000 --warmup 10s --seconds 10`:

| | p99 in ms |
|---|---|
| 2467017b | 7.6, 5.8, 2.6, 3.2, 2.6, 2.7, 3.0, 2.9 |
| 2c8a1413 | 5.3, 4.0, 3.4, 4.1, 2.6, 4.1, 3.4, 3.9 |
