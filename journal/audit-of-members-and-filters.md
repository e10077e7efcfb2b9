# An independent check of members, filters and services

The [kit](../verification/audit/README.md) had no record for changes of members, topics, limited keys, events or services. Its nodes also never spin, so they never poll for a write.
This check added four scenarios to the kit, and ran a separate recorder, which is not in the repository, at rates that do reach the polled writes.

## What it found

No acknowledged message was lost or moved, and no reader got a wrong delivery.

**`kestrel verify` ended in an internal error once the members' IDs had a gap,** as they have after any host but the newest is replaced. It took a node's ID for an index into the list of present members.
Both new scenarios for members failed on that, and pass since it looks accounts up by ID. `MembersIT` had run `verify` only before a removal, and now runs it afterwards too.

**Two timing rules of promise 5 failed in the last run of the kit, at e78fc1b0,** with a load average above 120. Ten `pub` processes gave their first answer 8 to 11 s after they were started,
and the kit allows a JVM 3 s to start. Every late message had been given to one of those in its first 5 s. The likely cause is the lack of cores, but that is not shown. No limit was changed, and the run was not repeated.

## The runs at high rates

400 gateways sent 120 bytes a message to nodes with the default settings. Other work kept the host's 32 cores full, so the waits mean nothing.

| nodes | offered rate | faults | acknowledged | deliveries | written by polled AIO |
|---|---|---|---|---|---|
| 3, on disk | 600k | pauses, kills and a wipe | 22.7M | 113M | not counted |
| 5, on tmpfs | 500k | two at once, and a wipe | 11.4M | 80M | |
| 3, on disk | 600k | random pairs, and all gateways reopening | 22.7M | 113M | 7.9 of 10.8 GB |
| 3, on disk | 500k | pauses and a kill; a wipe after the load | 18.0M | 91M | 7.1 of 10.2 GB |
| 3 to 5 and back, on tmpfs | 300k | the leader killed at five changes, a pause, a killed relay | 29.9M | 231M, 15M of them filtered | |
| the same, on disk | 500k | the same | 40.2M | 302M, 20M of them filtered | 24.0 of 27.3 GB |

The last column is `write_bytes` less `wchar` in `/proc/PID/io`, since `wchar` leaves AIO out.

The fourth and fifth runs had load averages of 100 and more. In them 127,000 and 962,000 messages timed out as *unknown* although a majority ran, and in the fourth a restarted node was not ready after 30 s.
The fifth run's logs show threads held up for as much as 0.4 s, and a write that waited 4 s. The sixth run had half that load average, and no message timed out. None was repeated on a quiet host.

## Killing a leader in the middle of a change

| way | result |
|---|---|
| Kill it as soon as it logs the change. | This is a race with the commit. The next leader sometimes has the change, and sometimes appends it again. It is used for `add` and `remove`. |
| Stop its followers, and then give the command. | Not tried, as the command first waits for a leader that a majority confirms. |
| Pause the standby, start `promote`, stop the followers, and resume the standby. | The leader appends a change that it cannot commit. If the followers were killed they never get it, and if they were paused it waits in their sockets. This needs an election timeout of 1 s. |

## Choices in the kit

- A message's topic is part of its digest in the record, so the existing rules check topics with no change.
- A removed node must stop by itself, which an existing rule forbids. That rule is unchanged: a scenario tells `node.sh` beforehand which node it removes, and a new rule demands exit code 1 and the reason from that node.
