# The plain client, and what `pub` does without a majority

**Problem.** `pub` must report each line within about its timeout when there is no majority, however many lines wait,
in bounded memory. It must also survive an outage while its stdin stays open. Both come down to the plain client's
queue, which `pub` uses like any other program.

**Options.** These were argued, not built; only the last was measured.

- *Use the connection's own timeout.* It starts when the outbox takes a message, so one that first waits for room
  takes up to twice the timeout. The dispatcher keeps the deadlines instead, from the caller's call.
- *Let every message wait out its own timeout.* The waiting room holds 256 KiB, so a 50 MB file would take about 200
  timeouts.
- *Give up for good at the first timeout.* Prompt, but a long-lived gateway would never publish again.
- *Fail at once whenever the last message timed out.* A caller that retries in a loop would spin, and a message sent
  just as the cluster returns would fail for no reason.
- **Chosen: fail at once only after a jam** ([since changed](a-full-connection.md)), which is a message that timed out unsent while callers were queued
  behind it. The first message that can be sent ends the jam. With no node running, 3,000,000 lines with
  `--timeout 1s` were all reported in 4.4 s, JVM start included (one run, 32 cores).

**Refused or unknown.** A message that never left is refused only if no other copy can exist: it had no number yet, or
an open publisher that has the client ID to itself knows that nobody has used that number. With an explicit number
and a publisher that is not open, is fenced or is a twin, it is unknown.

**Numbers in `pub --seq`.** A line's number depends only on the input: empty and oversized lines take none, and every
other line takes the next whatever its outcome. So running the same command again is always safe. Giving an invalid
line a number would have left a hole that every later line skips over.

**Closing gives memory back at once.** A gateway's buffers are 2 MiB and a subscription's 1 MiB, off the heap, and a process
that makes no garbage may never collect them: 200 closed pairs held 613 MiB. Unmapping them on close would turn any late
access into a crash, so `LentMemory` only discards their pages (`MADV_DONTNEED`) and leaves the addresses to the collector.
The same 200 now add 33 MiB to the process.
