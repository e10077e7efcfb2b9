# hang-283: `sub --to TIME` with a filter did not end

**Found by** an independent check of 2467017b.

**How it showed.** It ran for as long as the stream was busy, or replayed all the rest of the archive first.

**Cause.** It saw the times only of messages that passed its filter. Its other end came from the leader, which names the end of its log, and only when nothing is uncommitted.

**Fix.** With a filter or a limited key, it searches for the time, as `--from` does.

**Test.** `FilteredEndIT`.

**Cost.** One more session while it searches. The search waits until this host's clock has passed the time.
