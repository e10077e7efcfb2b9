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
