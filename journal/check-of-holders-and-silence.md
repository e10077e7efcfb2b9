# An independent check of holders, silence and withheld orders, with the other features

**Question.** Generations of client IDs, the rule for calling a gateway silent, and the withholding of an earlier release's order to expire were new, and only their authors' tests held them.
Do they keep their promises on real processes, together with changes of members, expiry, relays, a restore and an upgrade from f74c9c26?

**Answer.** No wrong answer was found. One hang was, in the withholding, and it is mended. The three scenarios are now part of [the audit](../verification/audit/README.md).

## What the manual promises, and what now checks it

| promise | rule's scenario |
|---|---|
| No generation of an ID is used twice in a history, also after a revocation has freed the ID. Before the raise, a freed ID may count from 1 again. | `holders`, `holders-in-an-upgrade` |
| A resume or a take-over replaces only the holder that it names. One that is refused fences nobody. No resume crosses an accepted loss. | the same |
| A replaced or revoked gateway gets nothing in, and a new one learns the last number. | the same |
| A dead gateway is `silent`. An election or an outage delays that, and does not cause it. | the same |
| An upgraded node that missed an order of 0.2.0 serves none of those messages. | `expiry-in-an-upgrade` |

Each of the five rules fails on doctored records, made up and real. The audit's page lists what is promised and still unchecked.

## How

The command line cannot resume or take over, so `Holders.java` obeys one command at a time through the public API.

| option | verdict |
|---|---|
| Many threads that race for one ID | A checker must then search for an order that explains the record, and the manual lets either of two close openings win. The simulator covers races. |
| One thread that uses three IDs at random, from present and past holders, over three connections | **Chosen.** The record has one order, so nearly every answer is determined. Faults still land in the middle of its calls. |

A revocation frees IDs only once the table is an eighth full, so the scenarios fill it first, and the rule fails if nothing was freed.
Before each fault an ID is opened three times and freed. Afterwards it is opened three times more, and each time every earlier holder tries to resume. A gateway is killed just as the lead moves, while two others idle, one behind a relay.

## Runs

Most were on a few cores of a crowded host. [The repeated check](check-of-0.3.0-repeated.md) has later ones.

| scenario | commit | verdict |
|---|---|---|
| `holders` | 900b635e2 | Interrupted after the restore: at a load of 130, the nodes took over 30 s to start and copy 32 MB. The two rules that had evidence held, on 1,533 openings. |
| `holders` | 900b635e2 | 1,773 openings, 3,172 messages, 5 deaths. One rule failed, and was wrong; see below. |
| `holders` | 9c4e10399 | All held: 2,711 openings, 4,801 messages, 5 deaths. |
| `holders-in-an-upgrade` | 900b635e2; 59817a5db | All held: 1,699 and 2,154 openings. |
| `expiry-in-an-upgrade` | 900b635e2, as a control | Failed, as it should: without the withholding, six readers got expired messages. |
| | 534a4beba | All held, but the standby's log showed that it had copied nothing until another node led. The scenario now waits for its copy. |
| | 534a4beba | **Failed:** the standby copied nothing in 30 s while the node that withheld led. It read through the relays' slots, which the withholding had closed. |
| | f650f8262, with that mended | All held. |

**A wrong rule.** After the restore, the check asked who held an ID, and resumed that holder. It was refused as `LOST`, and the rule called that a refusal without cause, as nobody had opened since the question.
But that holder had opened before the loss, so the product was right. The rule now *demands* that refusal, and the same record was judged again.

**Not shown:** that the two scenarios about holders fail on a build with the old bugs. The reuse of a generation would show in the first rule at once, but a false resume needed one chance in 524,288.
