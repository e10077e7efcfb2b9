# The crowd at full size

**The question for a borrowed machine.** Do 5,000 subscribers of a few topics, and 2,000 of the whole stream, keep up with 2M messages a second for a minute, through faults, on 32 cores that do nothing else?
A run of 8 s had filled all 32, so the question needs a whole quiet machine for longer than we could otherwise have one. One machine answers it.
