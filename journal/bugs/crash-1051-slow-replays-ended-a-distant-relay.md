# crash-1051: twenty slow replays ended a relay that was 6 ms from the nodes

**Found by** an independent check of 2acda214.

**How it showed.** Twenty SoupBinTCP feed sessions, or C subscribers, replayed 60 MB at 1 MB a second. The relay ran out of heap within seconds.

**Cause.** Each offered the nodes 32 MiB because of the distance alone, took up to 128 MiB whatever it had offered, and never freed a buffer. `CHost` and `SoupServer` each guessed at the same heap.

**Fix.** A reader's room is borrowed from [the process's budget](../one-budget.md), follows what it reads, and counts the heap that its datagrams really take (`ExtractRoom`). Sessions of both kinds reserve from that budget.

**Test.** `CrowdsIT.slowFeedSessionsThatReplayDoNotEndADistantRelay`. `FarFilteredReaderTest`, unchanged, shows that distant readers still keep up with a sudden peak.

**Cost.** The launcher's heap holds 108 such sessions in all, where it claimed 100 of each kind. A lone distant reader in a relay is offered 25 MiB, and not 32.
