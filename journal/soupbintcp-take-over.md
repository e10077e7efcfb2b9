# SoupBinTCP logins take over by compare-and-set

## The problem

[wrong-40](bugs/wrong-40-a-late-login-fenced-its-own-client.md): a login that a tunnel had held, and that its client had given up, fenced that client's live session. Three
heuristics had narrowed it: dating a login from its connection, dating a connection from a relay's pause, and waiting 100 ms for a close. None could end it, as the
late login is byte for byte a live one. Separately, a session's name held 19 random bits, so one take-over in 524,288 gave a standby the name of the publisher that it replaced, which could then fence it.

## The rule

A login displaces a publisher only if its name stands for that publisher's present opening. Any other login changes nothing. It gets Login Accepted with the current name, and the
connection is closed, which a standard client answers by logging in again with that name. A client that has gone never does.

New names for each session had been rejected before, as they shut out a client whose Login Accepted is lost. But such a client is exactly one opening behind, since only
the newest name opens another, and that opening is a resumption. So "one behind, and resumed" gets the current name, and anything else is fenced. That needs no
publisher's identity at all, which ends the collision too: `verification/model/login.pml` gives both clients the same code.

## What goes into ten characters

| option | verdict |
|---|---|
| The generation alone | Generations start again when a revocation frees an ID, and repeat after an accepted loss. The first standby would then have the old name every time. |
| The publisher's first generation, kept by the leader | Exact, but adds to every client's line in a checkpoint, and still repeats in those two cases. |
| 19 random bits and 7 of the generation, side by side | A login that is held for exactly 128 reconnections of its own client would be current again. |
| **The generation plus the random code, shifted** | Chosen. One publisher's names do not repeat for 2^25 openings or more. Two publishers' differ unless both the code and the generation's low bits fall right. |

Base 36 has 51 bits, and the client ID takes 31, so names are now in base 62 and their case matters. The kind of name takes 2 more. IDs below 65,536 give their spare bits
to the stamp, which is then exact for 2^21 openings; for larger IDs it is exact for 64, and wrong once in about 2^24 beyond. No ten characters can be exact for ever. New names never
start with L to Z, as the released ones did, so those are rejected and not misread.

A client that asks for number 0 must be given some number in the first Login Accepted, and sends it back. The old publisher may have used that number by then. Echoing 0 would leave
a standard client with no number to count from, so the name itself records that the client wanted the next unused one.

The relay needs to see the holder without changing it. Overloading `OPEN` with a first number that must be denied gave only the last number, so there is one read-only request, `ASK_HOLDER`.
The compare-and-set is the one that tickets already had: the client library simply does not take a second ticket. The log has no new state.

## What it gains and costs

- The compare-and-set ends wrong-40. The three heuristics went: `Backlog`, `Link.isAbandoned`, `dateGateways` and the doubt in `OPEN`.
- Without the wait for a close, a publisher's login no longer takes a fixed 100 ms. It takes one more confirmed round trip to the leader.
- A new publisher of a used ID needs two connections, even if the old one is dead, as the relay cannot know that.

## What is left

- A late login that names the *present* holder, or meets an ID that nobody has, still takes effect. It displaces only what its client meant to displace. But a Java gateway that had begun
  to open just before, and had not finished, is told that it is fenced, as by any newer publisher. The wait for a close used to catch some of those.
- `Kestrel.resume(client, firstSeq, code)` still goes by the random code alone. `Kestrel.resume(holder, firstSeq)` is exact.

## Tests

`SoupBinTcpIT` sends every earlier name late, with a message behind it and no close; races twelve logins; and loses a Login Accepted. `PublisherNameTest` gives a successor the same code.
In the model, taking out any of the three parts of the rule breaks a promise.

The tunnel that showed wrong-40 fenced the live session at 6fb37ca6, and no longer does. In one run of 30 s on real processes, six clients reconnected all the time, 882 of their logins were
repeated up to 2 s late, and the leader was killed four times. Of 1,486 accepted logins, 196 were told to log in again, and no client was told that it was fenced. All 684,050 acknowledged messages
were in the stream once, at their positions.
