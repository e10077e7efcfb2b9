# SoupBinTCP readers: number 0, Debug packets, and each message's time

## Number 0

The protocol's number 0 starts at the most recently generated message. The relay started one later, and its manual said so. An independent check of our assumptions found the difference.

Keeping it would have left every standard client that expects the last message waiting on a quiet stream. A switch would have left the default wrong. So 0 now follows the protocol,
and a blank number, which the protocol does not define and which always meant the next message here, keeps that meaning. A program written for the old manual gets one message more,
under its right number; it can change to blank before the upgrade. If the newest message cannot be read, as when it has expired, the session starts after it and Login Accepted says so.

A publisher's 0 still means its next unused number. There the number is also that of the first message that the client must send, and a new process cannot send the last one again.

## Debug packets before the login

They ended the connection, and a long one was refused for its length before its type was looked at. `Link.receive` now skips them in one place for all callers, without keeping their bytes.
A stranger that sends nothing else holds only a place in the lobby, which newcomers take from it.

## The time of each message (wrong-10)

A stalled reader gets stale messages with no notice, as they are already in its own socket. The relay sees the same acknowledgments and heartbeats whether the program or only its kernel reads,
and no notice can overtake bytes that were delivered. Only the reader can judge, and it had no time to judge by.

| option | verdict |
|---|---|
| A Debug packet with the time, now and then | Standard clients, Nassau's among them, drop Debug packets. |
| A flag of the relay | Changes the bytes for all its readers at once. |
| A property of the user's key | Needs the operator, and a new kind of key. |
| **A session of its own, `TIMED`** | Chosen. Each reader decides, and its Login Accepted has a name that keeps the choice across reconnections. |

It costs 8 bytes and one copy for each message, in those sessions only. It is off by default because a standard client takes the whole packet for the message. It relies on the reader's clock
agreeing with the cluster's. It is a mitigation: a plain session is as it was.
