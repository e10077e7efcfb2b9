# The audit of what is new in 0.3.0

**The problem.** [The audit](../verification/audit/README.md) had gained no rule since 0.2.0. Groups, sweeps, sets, look-ups, expiry in the log, encryption, early outputs, feeds and the C client were held only by their
authors' tests and by one-off checks. The peak's "every feature in use" had none of them. The audit's upgrade used a stand-in for the *next* release, so it had never run a real 0.2.0.
This is an independent check. The rules come from the manual, the public Javadoc and `kestrel.h`; the server was not read.

## Where the new clients are recorded

| option | verdict |
|---|---|
| In the text records, as programs that mimic `pub` and `sub` | Every rule for the whole stream would apply at once. But each client would be written a second time for the peak, and Python cannot take a group's deliveries at any useful rate. |
| In the peak's binary rows, with one more scenario at a low rate | **Chosen.** One recorder for each client serves both. `adapters` has the calm spells that the rules about notices need, and the peak has the load. |

A feed or an early output has no position, so the checker hashes only its number and bytes. The C gateway is held to every rule about outcomes but the wait of 5 s, since it must wait for its relay.
A filter is a set of evenly spaced numbers, so that the checker's own reading of a set of 10,000 is one line.

A capture that shows no payload proves nothing unless the search can find one. So the capture is part of the real upgrade: the same search must find messages in 0.2.0's traffic, and none after the raise.

There are 5 new scenarios and 14 new rules. The self-test has 303 doctorings, and `peak-doctored` edits real rows in 44 ways, 14 of them new.

## Mistakes in the new scenarios

Each of these failed once, and was the scenario's fault. No limit or rule was eased.

| what failed | why | the change |
|---|---|---|
| The restarted relay swept nothing | Readers that name a relay turn to the nodes when it dies, as documented, so none was late. | They are pinned to the relay. It then swept 36 MB. |
| A copy of the service exited at its start | It was started as all nodes were killed, and there was no leader for 8 s. The Javadoc says that it waits for 5. | The outage waits until it has started. |
| A look-up of number 777 was an error | The starved gateway had not reached it. The answer was right. | The scenario waits for that acknowledgment. |
| No node started on its old copy | `--moved` is refused at a copy's first start. | One start without it. |
| A crawling member was not told that it was behind | On a starved host, 5 ms for each message was nearly enough to keep up. | It takes 20 ms. |

## Results

**No record had a lost, doubled, moved or altered message, in any run.** One run showed a wrong answer: a live gateway was called silent.

### The first runs, on a starved host

The host's load was 90 to 250 on the 14 to 16 cores that these runs could use, so a JVM took up to 35 s to start. Their failures of timing are neither passes nor findings.

| build | scenarios | result |
|---|---|---|
| fed69beb5 | 7, and then the run was given up | `unsealed-cold-tier`, `stale-survivor`, `uneven-turns` and `rolling-upgrade` held. `changing-keys` and `multicast` each failed the three rules about waits. `grow-and-shrink` was cut short, as a standby took 35 s to start. An eighth was killed by mistake. |
| fed69beb5 | `previous-release` | 598,072 acknowledgments, 8.4M deliveries and 597,344 outputs were right, through an upgrade of f74c9c26 with its gateways, readers, relay and service running. The three rules about waits failed. The search found 74,312 payloads in 32 MB before the upgrade, and none in 185 MB after the raise. |
| fed69beb5 | `old-numbers`, `expiry-stays`, `rolled-back` | All held, once the mistakes above were mended. The first run of `old-numbers` also failed a rule about waits. |
| bbc7ef922 | 33 | 27 held every rule, and 6 failed 11 rules, all about waits: `crashes`, `filtered-readers`, `bad-disks`, `five-nodes`, `returning-host` and `service-copies`. There were 2.8M acknowledgments and 17M deliveries. |

In four of those six, every slow message had been given to a `pub` that had yet to give its first answer. In `five-nodes`, the rebooted nodes took 21 s to start and greet each other.
In `crashes`, `filtered-readers` and `service-copies`, service was back 11 to 13 s after a restart, where 10 are allowed. `departures`, `removed-and-gone`, `lost-site` and `two-cold-stores` were not reached.

### The peak's scenarios at low rates

These had 12 cores, on the same host. The build is fed69beb5 unless another is named.

| scenario | messages a second | result |
|---|--:|---|
| `adapters` | 30,000 | All 31 rules held, at the third run here. Each of the first two had one of the mistakes above. A run on the starved cores before them was cut short. |
| `peak-doctored` | 10,000 | All 28 held. |
| `peak-changing-keys` | 50,000 | All 30 held. A run at 10,000 on the starved cores did not get under way. |
| `peak-three-nodes` | 200,000 | All 28 held. |
| `peak-outages` | 200,000 | **Two of 29 failed.** After the reboot, a forwarded gateway was called silent while it ran, and the last gateway was served after 12.6 s. |
| `peak-outages`, bbc7ef922 | 200,000 | **Four failed,** as a full build had begun beside it: the rate, two rules about waits, and a copy of the service that gave up at its start. No gateway was called silent. |

The false `silent` led to [wrong-975](bugs/wrong-975-silent-behind-a-full-socket.md), which the simulator reproduces when a starved socket drops all of a gateway's reports. That this was the cause here is inferred, since that run kept no rows.

### At the full rate

These ran on eb5a528e4, on the quiet host, with the new clients.

| scenario | result |
|---|---|
| `peak-three-nodes`, `peak-five-nodes` | All 28 rules held in each. |
| `peak-defaults` | **Two failed:** it took 1.89M a second, and messages waited for over 5 s. |
| `peak-changing-keys` | **Three failed:** it took 1.92M, messages waited for over 5 s, and in the end the standby was over 4 s behind. |
| `peak-outages` | The first run has no verdict, since the kit never restarted node 0. With the kit mended, all 29 held. |

The kit's `forget` removed a node's shared memory with `rm -rf`, while the clients beside node 0 were making files there. That this is what failed is inferred: a later error hid the first one. The folder is now moved away first, and both errors are recorded.

### The repeat after the fixes

This ran on ac9b474ae, which lacks one later change, to how segments are reserved. The host's load was 60 to 160 on 28 cores, and the time did not reach for all 48 scenarios.

- Every rule held in `departures`, `removed-and-gone`, `lost-site`, `two-cold-stores`, `multicast`, `changing-keys` and `old-numbers`.
- At the highest load, `previous-release` again failed the three rules about waits, and `adapters` failed four: the rate, the waits, the gateways' paths, and the opening that is described below.
  **So `previous-release` has never passed its rules about waits,** as it has never had a quiet host.

### Weaknesses of the kit

- `peak-outages` starts a copy of the service while every voter is down. If the reboot takes over about 7 s, that copy gives up as documented, and a rule fails.
- The rule that a node catches up within 30 s passed with 31.9 s, as the last `status` may begin before the limit and end after it.
- `adapters` does not wait for its C gateway to reopen before the next fault. On a starved host that opening met the fault, timed out as documented, and failed a rule.
