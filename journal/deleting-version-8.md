# Deleting wire version 8

**Problem.** Release 0.3.0 could still talk to 0.2.0, which does not encrypt. So each program had to know whether that was still allowed. The fact had four sources: the log, the file `encrypted`, a flag,
and the `minVersion` of any authentic header, which each receiver believed and passed on. An independent check found that one restored follower thereby stopped a mixed cluster
([hang-1061](bugs/hang-1061-a-restored-follower-stopped-an-upgrade.md)), and that a restored cluster forgot the rule ([access-1048](bugs/access-1048-a-restored-cluster-forgot-to-encrypt.md)).

| option | verdict |
|---|---|
| Mend the spreading: mark a folder only when it founds a history, and believe only the log | It keeps a second tag, four ways to find an older end, and a way to be talked down. 0.3.0's nodes would still believe headers. |
| Raise the version after every accepted loss | It skips the check of members, and ejects nodes of 0.2.0. |
| **Speak only versions 9 and 10** | Chosen. A release need only work with the one before. It deletes about 800 lines of the core, and no program has a fact left to spread. |

A *log* at version 7 or 8 still opens and runs, and is raised straight to 10. Only running programs of version 8 are gone.

## What had to stay

**A header still says 8 below version 9.** The obvious header of a program that speaks 9 and 10 has a `minVersion` of 9. But 0.3.0 takes that for a raise, so one new node that had started
cut off would have shut every program of 0.2.0 out of an unraised cluster, which is hang-1061 again.

| header | verdict |
|---|---|
| Always 9 | That bug. |
| Always 8 | Simplest. But a tool of 0.3.0 that hears 8 sends a readable copy of each request, also to a cluster that was raised long ago. |
| 8 only to peers | Clients and relays of 0.3.0 believe headers too. |
| **8 from a node or relay until its log has committed version 9** | Chosen. It reads the committed version at each datagram, and keeps no copy, so a raise that is cut off spreads nowhere. |

Nobody heeds a client's header, so that says 9.

**The check at a node's start.** It must refuse to join 0.2.0, whose answers it can no longer verify, and a forged answer must not stop a node. We looked for a file that only 0.3.0 writes, and there is none.
So an unverified answer counts only if the node's own log is below version 9, which it reads from its newest segment without writing. What is left is that somebody on the path can delay the first start
of a folder of 0.2.0, while no upgraded peer answers. A version that an answer omits is now unknown. It was read as 0, which with a small `mtu` kept every node from starting (crash-1052).

## What it cost

An upgrade from 0.2.0 needs an outage, or a stop at 0.3.0. `--allow-unencrypted` is gone. A gateway of 0.3.0 is no longer shut out by a raise, as it reads no record and both versions encrypt.
