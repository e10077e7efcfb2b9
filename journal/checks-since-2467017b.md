# The fixes since 2467017b: the last checks

All but the timings ran on a crowded host. None was repeated after the fixes that followed its commit.

| check | commit | result |
|---|---|---|
| The 124 cases that showed the bugs of 2467017b, with `--read` added where they make a key | 15cc06af | 122 held. One expects an answer that wrong-224 showed to be false. One gave no verdict, as a publish was refused for lack of room just after a cold tier had been added. That recurs in one run of three, also on f3187bbf, and the case holds otherwise |
| Their controls | f3187bbf | 120 held. The outdated case fails here too, and three gave no verdict, as we had added the flag wrongly |
| The 168 cases that showed the bugs of 9013643 | 2c8a1413 | 166 held. Two leave `--accept-loss` in place between two losses, and held once they followed today's steps |
| Clients' records: 15.5 million messages under about 230 faults | f3187bbf | Nothing was lost, moved, doubled or altered. It found hang-880 and slow-845 |
| The same check, with 3.6 million messages | 15cc06af | Nothing was lost, moved, doubled or altered, and 15 doctored records were caught. Its rule on timeouts is loose: it excused 178,000 near outages, and 39,000 behind retries of old numbers |
| Upgrades from 2467017b under load, back, and forward again, with its clients running | f3187bbf | In four runs none of 870,000 acknowledged messages was lost. Its folders, keys, snapshots and backups opened. S3 was not tried |
| `ops/drill` | 2c8a1413 | Every acknowledged message was in place after each step |
| The model's 114 small configurations | f3187bbf | Each had its stated outcome |
| 92,000 new simulator seeds | 2c8a1413 | [At least 15 failed](bugs/other-843-the-simulators-failing-seeds.md). None of those reported a lost or altered message |
| 10,000 more | f3187bbf | Three failed, in those same ways |
| The audit | | Not run as a whole. Its scenario `peak-defaults` failed 5 of 23 rules in one run |

## The cost of the fixes

`kestrel bench`, alternately and three times each after one run that was not counted, on a quiet host with 32 cores.

| | 2467017b | e5965e16 |
|---|---|---|
| p99 in ms, with `--rate 2000000 --warmup 10s --seconds 10` | 2.9, 2.4, 2.1 | 2.7, 2.5, 2.7 |
| Millions sequenced a second, with `--dir /dev/shm --rate 8000000 --warmup 6s --seconds 5` | 4.6, 5.5, 4.6 | 4.8, 4.8, 4.9 |
| The longest wait in ms, with `--rate 2000000 --fault 2s:kill-leader` | 34, 30, 28 | 40, 47, 22 |

The Java source without tests has grown from 111,500 lines to 121,800.

## Leads

- `ListOfStoresIT` was once refused for lack of room while a new bucket was being filled, at a load of 100. That was not traced.
- Gateways that retried old numbers, and every unknown outcome too, were barely served for minutes. Their retries seemed to keep that up.
- By reading, `TieringContext.recordedExpiry` takes a peer's record of expiry without loss-844's limit, and `SleepLog` misdates a question if its host sleeps twice before the answer.
- With voters 320 ms apart, a new leader took 6 s to reach its full rate after slow-845's fix, and 3 s before it, in one run each.

## A run at the peak that fell behind

One of three runs of 2c8a1413 at 2M a second sequenced only 1.45M, with a p99 of 11 s. We blamed [slow-721's fix](bugs/slow-721-one-burst-earned-the-next.md), and found nothing to bear that out.
After all nodes had been paused for 1.5 s at the peak, the release, 2c8a1413 and a build without that fix each made up the backlog within 2 s, in two runs each.
On a freshly started VM all three fell behind in their first ten seconds, before segments are recycled, and the two that were rerun with a longer warm-up did not. Storage that is slow when first written is a likely cause, but that was not shown.

It did not recur in eight more runs of each, alternately, of `kestrel bench --rate 2000000 --warmup 10s --seconds 10`:

| | p99 in ms |
|---|---|
| 2467017b | 7.6, 5.8, 2.6, 3.2, 2.6, 2.7, 3.0, 2.9 |
| 2c8a1413 | 5.3, 4.0, 3.4, 4.1, 2.6, 4.1, 3.4, 3.9 |
