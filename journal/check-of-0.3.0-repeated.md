# The check of 0.3.0, repeated after the last fixes

**Question.** Does d72e93d69, the last change to the product, keep its promises while nodes fail under load? An independent check ran every scenario of [the audit](../verification/audit/README.md) once, on one host with 32 cores. Nothing was run again.

**Answer.** No record has a lost, doubled, moved or altered message, or any other wrong answer. **Five of the 59 scenarios failed a rule:** four at the peak, on waits of over 5 s, and one on the return to a relay. Those are known issues, and are not mended.

## At the peak

Each ran alone, in this order. A small cluster of another trial ran during the first 40 s of the first, which were mostly its start.

| scenario | rules that held | acknowledgments | messages a second | what failed |
|---|---|--:|--:|---|
| `peak-three-nodes` | 27 of 28 | 137M | 1,998,582 | **Waits.** Four tenths of a second had a message that waited for over 5 s. The first waited for 5.2 s, at about the time when the leader was wiped. |
| `peak-defaults` | 26 of 28 | 115M | 1,857,466 | **The rate, and waits,** in 29 tenths of a second. In the first, a message failed and one waited for 6.5 s. |
| `peak-five-nodes` | all 28 | 39M | 1,000,175 | Nothing. The longest wait was 0.63 s. |
| `peak-outages` | 28 of 29 | 75M | 2,000,305 | **Waits,** in six tenths of a second. The first was 5.1 s. |
| `peak-on-disk` | all 28 | 25M | 499,994 | Nothing. The longest wait was 0.85 s. |
| `peak-changing-keys` | 28 of 30 | 608M | 1,973,939 | **Waits,** in 92 tenths of a second. The first was 5.1 s. The rule that notices alternate failed too; see below. |

The waits have the signs of [slow-14](../docs/known-issues.md), but were not traced.
`peak-defaults` did better than on 900b635e2 two hours before, where it took 1,651,622 a second and had such waits in 112 tenths. It took 1.89M [on eb5a528e4](audit-of-0.3.0.md#at-the-full-rate).
**`peak-three-nodes` and `peak-outages` had kept every rule on eb5a528e4.** One run of each cannot tell chance from a regression.

**The notices were the rule's fault.** One reader was told twice running that it had fallen behind. Its record shows that the scenario had reopened it between the two, to renew its key, so each of two subscriptions was told once.
The rule took all of a reader's notices as one run. It now begins again at each opening, and holds on the same records.

`peak-changing-keys` now takes ten minutes, as a node that is stopped waits for another's copy. Its rows were put on the disk, with `KESTREL_PEAK_ROWS`, which was decided before it ran. They took 47 GB, and the rest 43 GB of `/dev/shm`.

## The other 53 scenarios

They ran four at a time, in 17 minutes, but for `runaway` and `crowded-links`, which ran alone. The cases below ran beside them, and for ten minutes so did unit tests and the simulator's seeds.
Those had the lowest priority, which counts for nothing between sessions under Linux's autogroups, so the load reached 117.

**52 kept every rule.** Among them are `previous-release`, which upgrades a cluster of f74c9c26 under load with its clients running, and the four new ones: `holders`, `holders-in-an-upgrade`, `expiry-in-an-upgrade` and `group-endings`.
The scenarios under the recorder's load had 3,082,678 acknowledgments. All 1,061 doctorings of records were caught, and so were `peak-doctored`'s 44.

**`adapters` failed one rule of 31.** Four seconds after every voter had rebooted and was level, 7 of the relay's gateways still published directly. The manual says that they return within about 3 s. The load was about 90.
It is not traced. The same rule failed on a crowded host [before](audit-of-0.3.0.md#the-repeat-after-the-fixes), held on 900b635e2 on the quiet host, and held here in `forwarding` and all six runs at the peak. Clients now [ask a slow node less often](asking-a-slow-node.md), which may play a part.

## Cases and trials on the same commit

| what | verdict |
|---|---|
| The ten cases of f74c9c26's bugs that need no peak load and no stress rig | All hold. The other three were not run again; [the earlier cases](old-cases-on-0.3.0.md) ran on earlier commits. |
| Four earlier cases about deleting from the cold tier, whose rule had just changed | All hold. |
| A cluster of f74c9c26 with a cold store is upgraded, and a wiped node goes back | The older node replays all messages from the new objects, whose names have tags. |
| `expire` after the raise, and again once every disk has been replaced | The objects of both releases went within a second, and each node replayed exactly the rest. Two runs. |
| `expire` after a restore from the cold tier | Replays were exact, and `verify` passed. Nothing was deleted, and the nodes rightly asked for `claim-store`. The trial had left that out, and then gave it a flag that does not exist. **So deletion after a claim has no verdict here.** |

## Not done

No real power was cut on this commit. The model, `ops/drill` and the random seeds were not part of this check.
