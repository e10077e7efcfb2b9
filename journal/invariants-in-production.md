# Invariants that are checked in production

**Problem.** `core` had 37 fatal checks in 84,555 lines, 0.44 in 1,000, against 8 in etcd/raft. Most guarded against misuse of an API. The order of the positions was stated nowhere, so a bug that moved one wrongly
would have acknowledged or served the wrong thing, and every node would have gone on.

**Options.**

| option | verdict |
|---|---|
| Java's `assert`, with `-ea` in the launcher | A library's user starts the JVM, and the checks would be off there without a word. |
| `require(condition, format, Object...)` | It boxes its numbers and makes an array before it looks at the condition, unless the compiler happens to remove that. |
| **`Invariant.requireAtMost(value, bound, rule)`,** with `requireAtLeast` and `requireEqual` | Two `long`s and a constant, so nothing is allocated, and the message always has both numbers. |

There are 24 checks, where a position, an epoch, a vote, a client's holder or the log's start changes. They run once for a batch, a sync or a commit, and none for each message: a client's number already had its check, in `ClientTable.onMessage`.
That makes 0.7 in 1,000 lines. We did not pad the count: a check that repeats the line above it finds nothing.

**What peers could have tripped.** We traced each checked number back to its source, and three came from a peer unchecked. Each is now refused first.

- A report of more than the leader's log. It counted as an acknowledgment of whatever the leader would append, so two such reports committed bytes that did not exist.
- The last epoch, after which the next one was negative.
- A peer's start inside a segment, which became this node's start if its own first files were missing.

`DatagramFuzzTest` lets a lying peer stop a node, as the nodes' key is trusted, but no longer by one of these checks. The older stops that a peer can cause remain as they were: two leaders in one epoch, a cut before the commit position,
and a batch that breaks a client's order. Each means that the stream is already in doubt.

**A wrong guess.** "A vote is never changed within an epoch" failed at once. A recovering node that follows a leader overwrites its vote with one that no incarnation can use, on purpose. The check now says so.

**Seeds.** None of the checks failed in 3,600 seeds of the simulator, or in 2,000 random forks.
