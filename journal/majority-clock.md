# Timestamps within a second of the majority's clocks

**Problem.** Timestamps never go back. In an independent check one leader's clock was 40 days ahead for 8 s, and all 140,483 later messages carried one timestamp,
under the next leader too. We knew, and had listed it as a limit. The simulator jumped clocks, but its only rule was that time does not go back, which standing still obeys.

A clock that is *behind* was already bounded, by the times that nodes exchange about their archives. Bounding it from above in the same place would not have worked.
Those are sent only by nodes that are serving, and every three timeouts, so after a power loss the first marker is stamped before any has come. One batch is enough.

**Decision.** Votes and reports carry the sender's wall clock. A winner has a majority's votes, so it knows a majority's clocks before its first batch. It keeps each as an offset from its own monotonic
clock, takes the latest time that a majority has reached, and holds its stamps within a second of that. A delayed message makes a clock look earlier, never later.

**The price.** With only a bare majority running, two clocks that disagree cannot be told apart, and we believe the earlier. If that one is wrong, timestamps stand still until the third node is back.
Believing the later would make the same mistake permanent.

**Since then.** They [no longer stand still](bugs/wrong-29-one-wrong-clock-in-a-bare-majority.md).
