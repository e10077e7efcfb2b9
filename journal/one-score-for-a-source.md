# One score for a reader's source

**Problem.** An independent review counted ten classes and 1,392 lines that decide when a reader leaves a source, and guessed that one score would do.

**What was done.** A source's `Fitness` was already the one thing that is compared, but four marks lowered it, each with its own field and its own place in the sum: overtaken, shunned, stalled and crowded.
They are now one rule. A source is as fit as what it offers, unless it has been demoted to a lower fitness until some time. The verdicts on a position that no source has moved from `SourceSelector` to `SourceDiagnosis`, which had only forwarded them.

**It saved two lines.** The size is not in the choice. It is in the evidence, and in what is not about leaving at all.

| part | why it stays |
|---|---|
| Silence, after 3 ms | It is a hedged request, and acts only if another source has more. |
| Lag, after 150 ms | A crowd must leave one by one, and not for a fault of its own. |
| A stall, after 1 s | It also covers searches, and waits longer for a store that is slow for all. |
| The verdicts of expired, missing and out of reach | They end a subscription, so they must not depend on a score. |

One detector of bytes delivered against bytes owed could replace the first three. We did not build it. Each of their rules came from a test of a crowd, and a merged class would have kept those rules to save perhaps 30 lines.
