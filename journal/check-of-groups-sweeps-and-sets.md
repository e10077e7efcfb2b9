# An independent check of groups, sweeps, sets and early outputs

Since 3e604f28, subscribers can share a reader in [groups](groups.md), late readers share [a sweep](one-sweep.md), filters and keys are sets, and a gateway can take a service's outputs early.
The gateways' pace, the followers' receiving, credit and failure detection changed too. An independent check, which wrote none of that, recorded what real clients sent and got
while real nodes and relays failed, and held each record to the promises.

**No message was lost, doubled, reordered or leaked, and no node or relay stopped by itself. One bug was found, in a group's notices, and it is mended.**

## What is promised, and what the record must show

| promise | what the record must show |
|---|---|
| 1 and 6. A sequenced message stays, whatever a minority's disks do | Every acknowledgment has its position and bytes in the stream. A replay from each node agrees with it. |
| 2. Everyone reads the same stream | Each reader gets exactly what its filter passes, from the place that it asked for, with the same numbers, times and events. That holds across a resume by bookmark or position. |
| 3. At most once, and in order | Each number is there once, in order. A retry gets the first position, and other bytes are refused. |
| 4. A slow subscriber is told | Notices alternate. A live reader is not handed two messages in a row untold that another reader had 1.6 s before, nor left untold for 2.6 s while the stream moves on. |
| 5. An honest answer | Every offer has one outcome, in turn. What is refused is absent, and the stream has only what was sent. |
| 8. Only a key gets in | A limited key's process has no other message anywhere in its memory. A revoked key's readers all end, and get nothing that was stamped after `key revoke` returned. |
| A member is promised what a lone subscriber is | All of the above while its neighbours block, throw, step aside and leave. One thread at a time is in its handler, and none after its end. A wrong bookmark fails before any delivery. |
| Expiry and loss give errors, never gaps | A reader ends only if its place has expired, or after a loss. It has then read one history exactly. |
| Early outputs come once and in order | They equal what the checker works out from the inputs, across resumes and restarts of the copy. The log has as many. |
| An upgrade needs no outage | 1 to 6 while releases are mixed, with f74c9c26's gateways, subscribers and one relay running to the end. |

## Method

The checker uses none of Kestrel's code, and is not in this repository. It grew out of [the last one](check-of-clients-records-on-0.3.0.md). Eleven forgeries of a true record each broke the rule meant for it.

- Eighty gateways publish over UDP, shared memory and a forwarding relay, on 3,000 topics, with retries, and with one message in 400 of up to 64 KiB.
- About 160 readers run at a time, and two in three are soon replaced. They are members of both kinds of group, lone subscribers and SoupBinTCP sessions. They start in every way that `From` has.
- Filters have 1 to 1,200 topics that are in use. From the tenth run on, some have up to 8,000 more, which is meant to take a union past its limit.
- Nodes are killed, wiped, rebooted, paused and cut off, one way or both, and so are all or most of them at once. Relays are killed. Relays and readers are paused and cut off. The network loses 5%, or changes its MTU.
- Most runs have segments of 1 to 4 MiB, so that late readers need sweeps. The metrics showed up to 4 GiB swept by one relay.
- A client's own filter could hide a leak. So messages that no limited key may read carry a mark, and the readers' memory is searched for it. Unlimited readers had it thousands of times, and limited ones never.

## Runs

They lasted 30 to 150 s, at 2,000 to 8,000 messages a second unless the row says otherwise. The host's load was 20 to 150 on 16 cores, so they say nothing of speed.
The runs on "3 nodes" and "5 nodes" also revoke two keys, or one in the first two rows. Two attempts that the checker itself broke off are left out.

| run | build | messages | readers | their deliveries | result |
|---|---|--:|--:|--:|---|
| 3 nodes, with the forgeries | ac6f0ffa | 82,859 | 493 | 4.4M | held |
| 3 nodes, an order to expire | ac6f0ffa | 326,821 | 1,372 | 17.4M | held |
| an accepted loss | ac6f0ffa | 100,354 | 737 | 4.4M | held; SoupBinTCP was misjudged |
| 5 nodes, the leader replaced by a new member | ac6f0ffa | 219,628 | 1,896 | 10.6M | held; the service was not judged |
| upgrade | ac6f0ffa | 310,109 | 985 | 17.1M | the record held; one node took over 60 s to be ready, and the old subscribers did not run |
| upgrade, with faults | d6fa8467 | 272,534 | 1,278 | 19.4M | held |
| 3 nodes, expiry, 107,869 outputs | d6fa8467 | 460,224 | 2,221 | 27.5M | held |
| an accepted loss | 6efd95b0 | 101,433 | 678 | 5.6M | held |
| 3 nodes, `behind_after` of 100 ms, which makes take-overs quick | 6efd95b0 | 535,358 | 1,782 | 28.8M | held |
| 5 nodes, a change of members | 6efd95b0 | 200,518 | 1,670 | 11.8M | **1 member told late** |
| 3 nodes, 74,961 outputs, handlers that misbehave in notices | 6d0e9ef2 | 319,003 | 1,839 | 18.3M | held; wrong bookmarks were misjudged |
| repeated outages, two seeds | 6d0e9ef2 | 932,757 | 1,513 | 34.3M | **21 members told late** |
| 3 nodes, default segments, 3 lanes, 40,000 a second | 7ace7285 | 2,712,061 | 1,273 | 164.2M | held |
| upgrade, with faults | 7ace7285 | 196,149 | 926 | 12.6M | held; two refusals were misjudged |
| 5 nodes, a change of members, expiry, 81,155 outputs | 7ace7285 | 345,607 | 1,707 | 16.7M | held |
| repeated outages, the same two seeds | a6a20a5f, before its rebase | 932,895 | 1,502 | 33.6M | held |
| 3 nodes, expiry, 124,502 outputs, two runs after the last change to the code | a6a20a5f | 531,047 | 2,749 | 26.1M | held |

With `behind_after` at 1 s, the oldest message that was handed over untold, after the first in a row, was 1,015 ms old.

## The bug: a member that moved forgot that it had no source

The first nine runs judged a notice only by the messages that followed it, and found nothing. The tenth also asked whether a member had stood still untold, and one had, for 3 s.
A run with many outages gave more. In most, the member's reader had been replaced during the outage, and the new reader's wait for a source had begun at zero.

A case with no chance in it then showed both effects, over UDP and shared memory. Eight live members share a group, and both followers are paused:

| members that take 300 ms over `onSourceLost` | before | with a6a20a5f |
|---|---|---|
| none | All are told after 2.2 s. | the same |
| one | Those that had been told get a **false `onSourceFound`**, and are told again a second later. | All are told by 2.4 s, once. |
| all | Each is told 1.1 s after the last, and the eighth after **10.3 s**. | All are told by 3.1 s. |

A member now takes its wait along to its new reader.

Three of the late members, on the crowded host, had another look: their readers had a current source, and were only being replaced or held up while the stream flowed.
They got no stale message untold. That did not recur with the fix, on a host that was less crowded, so it is not shown that the fix cures it.

## Wrong guesses, and the checker's own mistakes

- On the crowded host a node copied 18 MB in 24 s, and missed the checker's limit of 60 s to be ready. Side by side with the build from before this work, a wiped node copied 43 MB in 1.2 s against 1.1 s.
  After all nodes were killed, the longest waits were 11 and 15 s against 12 and 12 s. So that was put down to the host.
- Forged bookmarks were served. The forgery had changed the half that a source [withholds from filtered readers](bookmarks.md). It now changes the other half, and each is refused.
- The checker did not know that message numbers jump at a loss, that a copy of a service cannot start without a majority, or that older nodes refuse `From.seq`.
- One forgery took the last message out of the stream, and went unnoticed when that was an output, which no gateway had sent. It now takes the last that one did.
- By reading, a union of over 10,000 ranges seemed able to exceed a limited key, and the hand-over of a SoupBinTCP session to its group seemed able to drop a packet. Neither can.

## Not covered

- Speed, tails, the peak rate and promise 7. So the longer pace, earned credit and the follower's second receiver ran only as far as these rates call on them, which was not measured. Nor was it checked that jumbo frames were in use.
- Failure detection at its defaults: `election_timeout` was 300 ms throughout.
- Files that are set aside under an order to expire, forks, old copies of a minority's disks, damage, real disks, the cold tier and multicast. The data was in memory.
- Raising the version to 9, and going back. An accepted loss with a service running, a second cluster for outputs, and copies that differ.
- How soon a SoupBinTCP reader is told, SoupBinTCP publishers, twins on their own, and members that another thread closes.
- After a loss, whether each reader that ended had really reached the lost part. Processes that were paused before it did carry on.
