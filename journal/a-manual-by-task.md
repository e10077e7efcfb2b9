# A manual by task

**Problem.** The manual had 77,000 words in 32 pages, and no glossary. Its sentences were true, but each fix had put its corner beside the main case. It named 151 tests, and mentioned earlier releases 73 times.
An independent trial built a venue from it. That trial could not understand "takes their seals and their order", and found that known issues took 1,369 of the README's 3,264 words.

**Options.** Only the last was written.

| option | why not |
|---|---|
| Shorten each of the 32 pages | Most of the length is facts that still hold, so two thirds of those would have had to go. |
| A tutorial in front of the old pages | Every procedure would be in two places, and the two would drift apart. |
| **Five pages by task, and the rest moved to `docs/internals`** | Each procedure has one home. A timer stays in the manual only if an operator must wait for it, and a rare case gets one link from the step at which it can arise. |

| page | made from | words before | after |
|---|---|--:|--:|
| README | itself | 3,264 | 1,228 |
| Guarantees | promises, assumptions, clocks, security | 11,404 | 2,929 |
| Programming | the guide, topics and events, services, SoupBinTCP, Aeron | 6,140 | 3,774 |
| Deploy and size | deployment, capacity, performance, flow control, forwarding, multicast | 7,905 | 2,706 |
| Operate | runbook, monitoring, latency, members, upgrading, changing keys | 8,810 | 4,503 |
| Keep and recover | archive, cold stores, backup, recovery | 11,092 | 3,329 |
| Glossary | | 0 | 736 |

The words did not go away: `docs/internals` has most of the rest, and `verification/promises.md` the lists of tests. What went was repetition, and the changelog's lists of earlier releases' features and fixes.

**The five files kept their names.** `runbook.md` is now titled "Operate", but alert rules that users have installed link to its sections, and so does the systemd unit.

**Links.** `DocumentsTest` already checked links between pages. It did not check the paths in help texts, log messages, comments and scripts, of which the move changed over thirty. It now does.

**What failed.**

- The page of exact bounds was at first the old paragraphs of limits, unchanged. Much of it repeated the manual, and the rest could not be found in paragraphs of twenty sentences. It was rewritten as lists of what the manual leaves out.
- Running the pages' commands in order showed that the example of a topic published as client 900, which the example service then uses. That service stopped with a `DivergenceException`. Each example had only ever been run alone.
