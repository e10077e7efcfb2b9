# An independent check of the clients and connectors, at 2acda214

This is the check's own report. Its scripts are not kept here, but [the bugs' notes](bugs/README.md) describe each find, and each open one has [a case](../verification/known-issues/README.md). Names such as R4 or W9 are those of the lists of promises and of known faults that the check was given.

Everything ran on the unchanged programs, as separate processes on one host, whose load was about 100 on 32 cores. So nothing here speaks of speed. Clusters had three nodes, one lane, and segments of 1 MiB unless a case says otherwise.
No confirmed message was lost, doubled or changed.

## Finds

Each has a script with a control, which passed, and a page with its cause.

| case | trigger | what happens | runs |
|---|---|---|---|
| soup-replay-is-told-it-has-caught-up | plain | A SoupBinTCP replay gets "Caught up." with over 1,200 old messages to come, and many follow untold. | 3 of 3 |
| swept-messages-pass-for-fresh | plain | About half of the messages of a sweep get an age of well under their true one, such as 38 ms for over 10 s. | 4 of 4 |
| lag-of-a-replay-drops-to-nothing | plain | Over UDP, `lag()` says 0 ms with 17 MB of old messages waiting. | 4 of 4 |
| c-subscriber-from-a-number-skips-events | fault | A C subscriber that began at the next number misses a `silent` when its relay restarts. | 2 of 2 |
| dead-soup-publisher-is-reported-late | fault | A dead SoupBinTCP publisher is reported after 15 s, not 3. Whether that breaks a promise can be argued. | 2 of 2 |
| resumed-twin-is-told-it-is-fenced | plain | `Kestrel.resume` of a twin ends as `FENCED` with no rival. | 3 of 3 |
| second-loss-makes-a-sound-service-diverge | rare | A service cannot replay across two losses if it kept outputs at the first. It was suspected. | 2 of 2 |
| java-twin-resumes-in-another-stream | rare | After `format`, an old twin's holder resumes in the new stream. It was suspected. | 2 of 2 |

The first three share a root: where no sample dates a position, the bound "committed by now" is taken for its age. Each still needs a fix of its own.
The first showed by chance, in the notices of a run that was testing a change of members.

## What held

| script | what ran | result |
|---|---|---|
| lossrig.py, two runs | Two accepted losses each, with about 270 readers a run: lone subscriptions, members of groups, block members and C subscribers. They read from a node's and a relay's memory and over UDP, with whole and limited keys, four filters, events, and all seven starts, many at the edge of a jump. Some were held across the loss. | Each reader got exactly the positions that `kestrel sub` has for it, or was told of the loss. The second run also checked that none was told before it had reached the loss. Blocks had no gap. Streams were small, about 2,000 entries, and these readers' bytes were not compared. |
| the same runs | SoupBinTCP feeds and whole streams at two relays, with both kinds of key, right after each loss and again after more messages | The bytes and numbers were right, and each jump was told with the number to go on at. |
| soupstress.py, two runs | Five SoupBinTCP publishers that kept changing relays, and four readers, two with a limited key. 31 faults: relays and leaders killed or frozen, majorities frozen, hand-overs. | 422,129 messages, each once and in order. Every answer had the right position. Nobody was told `fenced`, `refused` or `lost`. The readers' bytes were exact. Notices were not checked. |
| members.py, one run | All three nodes replaced, under three copies of a service with `OutputReader`s, groups, blocked readers, C handles, five SoupBinTCP sessions and a MoldUDP64 line | All went on, with the right counts. Comparing copies were promoted afterwards, and new logins and an old MoldUDP64 request were served. |
| svcfull.py, two runs | Two copies of a service, on a key limited to three topics: capped at 200 KiB a second; then, in one run, a full cluster, a killed leader and a rolling restart with more room | Both alerted while it was full. In that run the log and both readers ended with the same count, 153,011 outputs. |

## Leads, by reading only

- A reader that has left a sweep may be told `onCaughtUp` falsely. `follow` clears `archiveEnd`, and `isRecent` then goes by the sweep's missing samples. It needs two stalls, and `onFellBehind` should come again before the next stale message.
- A live SoupBinTCP chunk is dated by what follows its block (LiveSession.java:140), so it could be nearly twice `behind_after` old and untold.
- A session whose member has taken over before it was ever live gets its notices only from those ages. A burst just after a login would do that.
- A service whose key may not write its outputs' topics passes `start` and `promote`, and stops only at its first such output.
- An `OutputReader` has no way to say that it has fallen behind (B18).
- The FIX gateway resumes at the number after its last. After a loss that took nothing that it had read, that number counts as lost, so it would refuse to start.
- A SoupBinTCP login with 0 treats any error in finding the newest message, a timeout too, as "cannot be read", and starts after it (Reading.java:75).

Not tried: the FIX gateway on real processes; the polling `SubscriberGroup`; C with `publish_relay`; multicast; snapshots in a bucket; readers frozen for over eight minutes; five nodes.
