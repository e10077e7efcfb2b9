# Timestamps when every wall clock steps

**Problem.** A service's timers fire by timestamps, and timestamps never go back. In an independent check all three nodes' clocks were an hour ahead for 5 s. The next 182 messages had one timestamp, and a quote of 10 s still stood after 45 s.
[The majority's clock](majority-clock.md) is no help, as hosts share a time source. There are two harms: the step fires every pending timer early, and its undoing stops all later ones.

**Decision.** Timestamps keep the pace of elapsed time, and are steered to the majority's wall clocks as NTP steers a clock (`StampPace`). Only the leader's choice of a timestamp changes. No format does, so old streams and snapshots replay as before, and no version has to be raised.

| part | what it gains alone |
|---|---|
| A step forward of over 3 s is believed only after two minutes. Until then timestamps go on by the boot clock, marked as uncertain. | Five wrong seconds cost nothing: a timer of 10 s fires within 0.1 s of its time. Alone, a wrong time of three minutes would still stop timers for an hour. |
| Timestamps never advance at less than half speed. | A timer takes at most twice its time, whatever was stamped. Alone, the step would still fire timers early, and timestamps would be wrong for two hours. |

## The options

None of the others was built.

| option | why not |
|---|---|
| Timers go by the log's clock. | `schedule` takes a timestamp, and a close at 16:00 needs one. Released streams would replay to other outputs. |
| Timestamps may go back. | Seeking by time, and every reader, rely on their order. |
| Each node hides its own clock's steps from the others. | A true correction would leave timestamps wrong for two minutes with no mark, as all would agree on the old time. |
| The leader holds each peer's steps. | A new leader has no history of its peers. The log has what it needs: each marker pairs a timestamp with a reading of the log's clock. So the hold outlasts an election, and a restart of every process. |
| A step back is held too. | Then one leader's boot clock that leapt would look like a step back of all wall clocks, and would carry timestamps ahead for good. The boot clock may only ever hold them back. |
| Slew at a twelfth, as chrony does. | Timers would be only 9% late, but an error of an hour would last twelve. Half speed bounds both harms by a factor of two. |

Two minutes cover one of NTP's usual polls of 64 s. The price is that a true step forward, as after a virtual machine was frozen unawares, reaches the timestamps two minutes late. A new leader begins that wait again.

## What went wrong

The first version took a fall of the majority's time as the new belief at once. After every host had slept for an hour, the peers' last reports were an hour old, which looked like such a fall. Their next reports then looked like a step, and were held. `SteppedClocksTest.sleepOfEveryHostIsNoStep` showed it. The belief now changes only after two minutes, in either direction.

## What is left

If every host reboots while the time is wrong, nothing counts the time between, and the wrong time is stamped. Only the half speed then helps.

A time that is asked for by the stepped clocks is written up to two minutes late. The random simulator showed that on 2 seeds of 3,000 (3294 and 3424), in which every node's clock had ended up ahead. Its check allowed 5 s from the slowest clock, which no hold that outlasts a wrong 5 s can meet.
In that state alone the check now allows the two minutes, and also requires a timer that counts from the last timestamp to fire within the 5 s.

An independent reader's verdict on that change: the old check demanded that a step of every clock be stamped within 5 s, which is the fault itself, so no system could pass both it and the glitch's test.
The new check holds the new rule exactly, and adds the timer. It is still a longer limit in that state, and so a weaker promise, which the changelog states.
