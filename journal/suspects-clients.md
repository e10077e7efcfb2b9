# Suspected bugs in clients and readers

Each of these was suspected by an independent check, mostly from reading. *Run* means a test in the simulator, unless it says otherwise.

## Those that showed

| suspicion | what was done | outcome |
|---|---|---|
| A message follows its gateway's `closed`. | run, also on real processes | wrong-540 and wrong-541 |
| A `Subscriber` gets stale events untold. | run | wrong-542 |
| A commit's time is lost after 550 quiet seconds. | unit test | wrong-543 |
| A retry in a hole of the archive is told "no majority". | run, with an archive that does not answer | wrong-544 |
| A polling publisher that finds no room to open gives no reason. | run | other-545 |
| Each widened session leaks 2 MiB. | run | other-546 |
| A relay does not compare its `segment` with the nodes'. | run | access-547. With other strides it serves nobody, and its warning now names the setting. |
| In `sub`'s text, a payload can pass for a topic. | read | wrong-548 |
| `sub --via shm` falsely warns of UDP. | run on real processes, in vain; read | wrong-549 |
| A replaced session's message follows `closed`. A gateway that returns from `silent` gets no `closed`. | run | wrong-650 and wrong-651 |
| An idle gateway with `Via.SHM` is called silent when the lead moves. | run | wrong-652 |
| A connection's count of gateways never falls. | run | other-653 |
| A reader waits untold for a member that is down. A relay that cannot serve gives no true reason. | run | hang-654 and hang-655 |
| A program can be left knowing no member. | run | hang-656, which is open |

## The rest

| suspicion | what was done | outcome |
|---|---|---|
| A leap of the wall clock would reveal a hidden pause, so that need not be assumed away. | read | Linux derives the wall clock from the same counter as the boot clock, so it leaps only when a program sets it, after the waiting messages have been delivered. The assumption stands. |
| A server could tell that a SoupBinTCP reader has stalled. | read | Not while the reader's kernel takes the bytes. The assumption stands. |
| A reader that is filtered at the source cannot notice a silent rollback. | read | True, but that takes a broken assumption. A stated limit. |
| Such a reader passes a later release's mandatory record. | read | A stated limit. The release that adds a record must have it sent. |
| A wrong twin's copy wins, and numbers beyond the last 4 MiB are never compared. | the first run (`TwinConflictTest`), the second read | Stated limits. To judge which twin is right would take a vote. |
| On full disks, a dead gateway is not reported. | run | It was reported in time, from the reserve for events. Using up that reserve was not tried. |
| A late SoupBinTCP login takes effect, and a hung client that wakes can follow `again` and fence its successor. | read | A login has no time, and the second looks just like a lost Login Accepted. |
| An opening that timed out may have fenced the holder. | run, with the answers cut at 30 moments | No run met the moment. By reading it is true, and the caller is told so. |
| One source's bad batch is called a new format. | not tried | A stated limit. |
| Frozen timestamps delay timers. An age can be too low. | read | Stated limits. |
| A follower that has yet to reach a gap's marker gives false notices. | not tried | The promise counts an unknown age as stale. |
| A process that is restored on another kernel reads a dead tick. | read | It can, if the kernel's page has another layout. It was not run, for want of a second kernel. |
| A start at a time in a lost part of the stream gets no error. | run | True: it starts at the first message at or after that time, as promised. A start at the same message's position gets the error. |
| `pub --seq` that skips ahead fences the holder. | run on real processes | True, and its help says that it fences. |
| A line that is not base64 takes no number. Reordering loses closings. A revoked publisher stays `OPENING`. | the first run on real processes; the others read | Mended since. A rerun with the line mended doubled nothing. |
| `Subscriber.poll` does not throw for a revoked key. | run | The handler now gets `onSourceLost`, with the reason. |
| A `Gateway`'s futures complete out of order at a failure. | run: 4,000 messages through four outages | All came in order. An independent check has seen failures overtake. Only `Publisher` promises an order of outcomes. |
| `duplicate` is true for a first copy after a full disk. | run, with one and two refusals before the retry | It was false. By reading it is true only after an unknown outcome, whose copy the client resends. |
| `holder`'s two answers are of different moments. | run on real processes: 5,863 questions during 1,560 take-overs | No number was from a later generation. If one were, the take-over would fail, as it compares the generation. |
| A filtered reader's `lastNumber` goes back. | run for a `Subscriber` (`FilteredCountTest`) | It is right after every poll. |
| `Subscription.next` overruns its timeout over a filtered backlog. | read | Only for as long as its source outruns it. Not reproduced. |
| `Via.UDP` goes through `publish_relay`'s memory. | run | other-553 |
| A retry that must be looked up holds up its connection. | run | For one timeout. A stated limit. |
| `close` waits for a callback that blocks, or 1 s for another thread's call. | read | Stated limits. |
| A shared key, or an idle relay's, hides a leader that gateways cannot reach. | not tried | |
| A slow SoupBinTCP publisher is dropped with no error. | not tried | |
| Outcomes are late on a starved host. | not tried | |
| With `max_sessions` full, a served gateway or a moved reader loses its place. | run for gateways: four served and four waiting, through four fail-overs | None was reported as silent, and no waiting one got in. |
| Filtered replays evict each other's indexes. A reader of events alone stays behind. Recycling overtakes a catch-up. | not tried | Matters of speed. |
