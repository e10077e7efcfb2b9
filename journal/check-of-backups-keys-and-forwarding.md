# An independent check of clients' records: backups, keys, upgrades and forwarding

The documents had gained promises for which [the audit](../verification/audit/README.md) had no scenario. This check listed them from the documents, added scenarios and rules,
and recorded what clients sent and got back. **No record showed a lost, doubled, moved or altered message.** The host had 32 cores and a load of 40 to 285 throughout, so the rules
about time have not had a quiet run, and no run covered the whole audit.

## What was added

| promise | scenario |
|---|---|
| A backup's head covers what was acknowledged before it began, a killed backup harms nothing, and a restore keeps positions, numbers and revocations. | `restored-backup` |
| Once `seal` has returned, the cold tier alone restores all that it covers. Every disk is wiped at that moment. | `restored-cold-tier` |
| A cap holds under any leader and after a renewal. The nodes' key changes with no outage, early steps are refused, and old keys end. | `changing-keys` |
| Releases can be mixed, and a node can go back until the raise. The raise waits for older programs, and then an older node stops. | `rolling-upgrade` |
| A removed node is not needed once `member remove` has returned. Every host reboots at that moment. | `removed-and-gone` |
| A relay's failure makes no gateway silent. | `forwarding`, which also gained a wiped leader, and a relay that dies with requests in flight |

There are 14 new rules, and each fails on a doctored record. The recorder can now restart its clients where they left off, as a change of keys or of releases demands.
The audit's page lists what is still unchecked, such as the cold tier's minute without `seal`.

## The runs

| build | load | what ran | result |
|---|---|---|---|
| 343bb69b | 60 to 100 | the five new scenarios, and a draft for forwarding | All held but one rule, whose scenario was wrong (1). |
| b448c6c9 | 85 to 135 | `restored-cold-tier`, `forwarding` | All held, but 1,024 messages waited over 5 s (2). |
| b448c6c9 | up to 285 | nine scenarios, six at a time, beside a recorder at 500,000 messages a second and the integration tests; stopped early | Every rule about the stream's content held. Rules about time failed in all nine (2), and three scenarios ended at a failed hand-over (3). The fast recorder got 2.5 cores, and its record was never judged. |
| 704b91b3 | 50 to 75 | `restored-backup`, `forwarding` | All held. One doctoring was missed (4). |
| 704b91b3 | 50 to 75 | 400 gateways through one relay, offering 500,000 a second, while they, the relay and leaders were killed or paused and a disk was wiped | 34.6M acknowledgments and 176M deliveries matched the stream (5). |

1. The rule for a revoked key after a restore wants an error that names the revocation. The scenario used `sub --to-end`, which first asks for the status, and nodes do not answer that for a revoked key.
   So it printed "No node answered", with a hint at the key. The scenario now uses a plain `sub`, and the rule is unchanged. It has since been mended.
2. In the second run, all late messages were the first of three `pub` processes, which had no answer until 8 to 10 s after their start. A gateway that was already running waited 75 ms at most in the last three of those seconds.
   In the third run, the first offender was again a new process's first message in eight scenarios. Service also took 13 to 20 s to resume after an outage. Those cases were not traced one by one.
3. Each successor had been restarted seconds before. It won its epoch, logged that it was held up for 287, 385 or 1,059 ms, which is longer than its election timeout, and was unseated. `step-down` reported that truthfully.
4. The doctoring wrote `udp` into the last look at the gateways' paths, and the longer scenario now expects `udp` there. It now writes the opposite of what was seen, and is caught on the same record.
5. That run got 10 cores and carried about 430,000 a second. 558,000 messages were told *unknown* by a timeout although a majority was up, and some gateways fell 52 s behind their schedule.
   That breaks no rule of that recorder, but overload should end in back-pressure. [The cause was in the relay](crowded-relays.md).

## The 168 cases of earlier bugs

Only 52 were run, at 343bb69b: those about the archive and the core, most about storage, and nine about answers. 48 held as written. None of the other four is a regression.

| case | why it no longer held | a ported copy |
|---|---|---|
| `lost-history-object` | The object is now `histories/ID`, [as before](check-of-clients-records.md). | holds |
| `copy-restarts-at-each-election` | Its program names `Survey`, which is now `StatusClient`. | holds |
| `engine-dies-on-bad-order` | The engine now needs `engine.key`, and an output ends in its cause. | holds |
| `engine-without-snapshot-forks` | The same. Also, each result now goes to two topics, and a closed gateway's orders are cancelled. | The engine without a snapshot stops, as the case demands. Its list of expected results was not ported, so it still fails. |

## What to do differently

A scenario takes two to three cores, mostly to start JVMs. Beside other heavy work, six at a time only measure the host, and they disturb that work too.
