# A member owns its place, and each of its waits has a deadline

**Problem.** Independent checks found that lone subscribers held, while groups broke in ten ways: wrong-1017 and 1024, and hang-1063 and 1065 to 1069. A member's life was spread over a dozen fields and five collections.
Each move copied some of them, and forgot the time or the pass. Only a reader gave notices, so a member without one heard nothing. And no wait had an end.

**The rule.** Sharing a reader is only an optimisation. A member has one `MemberPlace` and one state, as etcd's `Progress` has, and only `GroupMember.enter` changes that.

| state | what it awaits | its deadline | then |
|---|---|---|---|
| queued | room for a reader | 5 s, or `behind_after` if a reader is stuck | It is told. Readers give up their turns. |
| searching | its place | `behind_after` | It is told, and its search gives way to others. |
| waiting | a replay that is behind it | 5 s, or that replay's loss of its source | It is told, and goes to another reader. |
| served | entries | the lone subscriber's own | |

All figures are from the simulator or the cases, on a host with a load of 100 to 160. The options that were not built were judged by reasoning only.

## Who gets a reader

A reader costs a socket, a ring and room for its source's datagrams, so "a reader of its own" needs a limit, and a limit needs turns.

| option | verdict |
|---|---|
| Stuck searches do not count | 2,000 old places would be 2,000 sockets. |
| Round robin, with a turn of `behind_after` | One sound place behind 2,000 stuck ones waits for 125 s. |
| **Untried places first, and a search that the nodes have declined gives way to them after an eighth of `behind_after`** | Built. A sound place behind 100 stuck ones is served within 2 s. |
| The same short turn for retries | A slow search would never end, and the verdict that a place is missing takes 3 s. So a retry's turn doubles, up to 32 times `behind_after`. |

Telling every member that has queued for `behind_after` would be simplest. But 2,000 sound bookmarks take some seconds at 16 a time, and hundreds would hear of an outage that was none. So a queue that moves gets the 5 s that a lone subscriber gives a sweep.

## The wait for a replay

| option | verdict |
|---|---|
| A reader for each member after `behind_after` | It undoes the gathering by which 2,000 late members share one replay. |
| Leave when the replay's pace says that it will be late | The first second's pace is mostly the compiler's. And if the thread is the limit, eight replays are each eight times slower, so the rule would split without end. |
| **After 5 s, the overdue go to at most four new replays, up to 16 in all** | Built. They join no other for 5 s, or they would at once wait for the slow one again. Beyond 16 they stay, told, with a replay that does move. |

A replay that has lost its source lets go of all who are in later strides, whatever the count. They may gather again afterwards, or a short outage would leave a crowd on 64 replays. But nobody waits for that replay again: our first version sent them back as soon as it had a source, to be told once more.
A reader that takes over told members starts as having no source, so that nobody is told the opposite too soon. In our first draft that made it let go of its members at once, so it must now be `behind_after` old first.

## Who is slow

The old rule asked for a share of the ticks, which equals cannot have. "Set aside whoever took most" mends that, but a group that is only overloaded would then shed quick members onto threads that each read the whole stream.
So the measure is a member's cost for a byte of the stream, against the 0.25 ns of a reader of its own. Of 400 equal members at the peak, one has four samples that close together by chance about once in 200 s of overload, by calculation; with three samples, once in 8 s.

A live reader stops shedding members once it no longer loses ground. A replay has no such measure, so there a member must take a sixteenth of the time, or be very slow. **What is left:** a quick member that replays beside over sixteen that each take 1 to 35 µs a message goes at their pace.

## Changing a filter

| option | verdict |
|---|---|
| Change it rarely | Joins cannot wait, and each change still costs three round trips. |
| Each joiner's reader asks for the union, and the others move to it | Ten joins a second at 200 ms would keep six whole copies flowing. |
| Only shake hands ahead | It still costs a round trip. That is what a replay does, since it would outrun a second flow; so does a change to no filter, which needs the ring. |
| **A second flow, which takes over once it has reached the first** | Built. At 200 ms with a leaver every 400 ms, the longest wait fell from 19.6 s to 41 ms. |

## The test of the promise

`RandomMembersIT` runs 375 random members in three groups on real threads: in shared memory, over UDP and 40 ms away. They have every kind of start, and block, dawdle, throw, interrupt, step aside and are closed from another thread.
The store and the majority go and come. Each member's entries are compared with a lone subscriber's from the same start, and each must be told when that is.

## What a delivery costs

`bench/yardsticks/delivery/compare` times it against another build. The rule was to keep it where it was. The wrapper takes the handler's method as a constant, so the compiler still inlines the handler in the loop. Cells are ns a delivery in the best hundredth of the rounds, in three runs each, by turns.
The host's load was about 200, so the medians varied by half, and say nothing.

| members | 2acda214 | now | now, clearing the interrupt flag as a group's own threads do |
|---|--:|--:|--:|
| 100 of every message | 5.1 to 5.3 | 4.9 to 5.0 | 4.9 to 5.0 |
| 84 of blocks | 2.9 | 3.0 | 2.9 |
| 1,000 of ten topics | 6.7 to 7.0 | 6.6 to 6.7 | 6.8 to 7.1 |
