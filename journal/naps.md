# How long a reader of shared memory naps

**Problem.** A reader that had read everything slept for 20 µs. On a busy stream it always finds more after that, so it woke up to 13,000 times a second, and that was half of its 0.2 cores. Ten such readers kept two to five threads waiting for a core.

| design | verdict |
|---|---|
| A futex that the writer wakes | Not built. Readers map the ring read-only, so the writer cannot know who sleeps. Each wake-up is a few microseconds of the writer's own time, so 500 readers would slow the stream. It also saves nothing on a busy stream, where a commit comes every few naps. |
| A longer nap for all | It adds to a quiet stream's latency. |
| A nap of three quarters of the last cycle | Rejected on paper. The cycle includes the reader's own work, so a group that is over a quarter busy would sleep ever longer. |
| **A nap in proportion to the stream's rate** | Built: 200 µs at 300 MB/s, so it stays at 20 µs up to a tenth of the peak. A commit at the peak takes 600 µs or more on a disk. |
| **and eight times what the reader has lately waited for a core** | Built, up to 4 ms. The rate alone would leave 500 readers with two million wake-ups a second. The wait is the one sign of a crowded host that a reader has for free. |
