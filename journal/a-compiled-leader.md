# A new leader's code must be compiled already

**Problem.** At 2M messages a second a killed leader left a gap of 16 ms, but messages waited for up to 72. [The last attempt](cheap-change-of-leader.md) suspected the compiler, tried a longer
[rehearsal](warm-followers.md), and gained nothing.

**The cause.** As the real node started, its trace file made an `ExpandableArrayBuffer`, even without `--trace`. That was the process's second kind of buffer, so the JVM discarded
every compiled method that touches a buffer, and with them all that the rehearsal had achieved.
