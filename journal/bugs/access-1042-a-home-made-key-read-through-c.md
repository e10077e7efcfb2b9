# access-1042: a C program read the whole stream with a key that it had made itself

**Found by** an independent check.

**How it showed.** A user made a root of its own, and ran a node of that root at a stopped node's address. Its C subscriber then read the true relay's memory. Its C gateway taught all of that relay's sessions a false list of members.

**Cause.** `KeyProof` took an answer under the program's own secret as proof of that secret. And all sessions shared one `KnownMembers`.

**Fix.** The relay makes the key's ticket itself, and asks the nodes whether they would issue the same, under the relay's secret and with a fresh number. That is the question with which it already finds retired keys, so nodes of 0.3.0 answer it.
Each session has a `KnownMembers` of its own, and starts from the relay's list.

| option | verdict |
|---|---|
| Have the session fetch a ticket, and open it with the relay's key | It proves that the key was once genuine. But a ticket has no time in it, and its answer is under the program's secret, so a retired key's holder could renew it for ever. |
| **Ask under the relay's secret** | Chosen. It also ends the trust in a node that is out of touch, which may have an old key itself. |

No node answers that in an outage. A key that has been proved therefore stays good for as long as the relay's stream does not grow, so that a running subscriber can finish its replay.

**Test.** `CClientIT.homeMadeKeyReadsNothing...`.

**Cost.** A new C subscriber that may read everything waits while there is no leader.
