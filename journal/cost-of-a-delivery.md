# What one delivery from shared memory costs

**Problem.** 100 subscribers at peak make 200M deliveries a second. The aim was 10 ns for each, before the handler's own work. **It was missed.**

**Where the time went.** The parts were timed alone, on a noisy host, for a message of 120 bytes:

| part | ns |
|---|--:|
| asking the kernel's tick whether the message may be stale | 14 |
| the checksum | 4.6 |
| the copy out of shared memory | 1.7 |

**Wrong guess.** The plan was to verify once for each host or process. But the checksum was a tenth of the cost, and it is what keeps damaged shared memory from being delivered. It stays.

**Options for the tick.**

| option | verdict |
|---|---|
| Ask once for each batch | Rejected. A handler that stalls within a batch would get the next message late, without having been told. |
| A thread that updates a field | Rejected. After a pause of the whole process, the reader may run before that thread does. |
| **Read the two words in the kernel's `[vvar]` page** | Built. They are found by their value, and the C library is called where they are not found. |

**The gain by itself,** from `bench/yardsticks/delivery/run` on an otherwise idle machine, in three alternating runs:

| messages in a batch | before, ns | after, ns |
|---|--:|--:|
| 1 | 59 to 61 | 51 to 53 |
| 4 | 36 to 49 | 28 |
| 32 | 30 | 21 to 22 |

With 100 subscribers at peak, the delivery p50 fell from 336 ms to 6 ms, and none fell behind where 34 had. That is one run of each, and the two builds also differ in the disk's path and the collector.
Fewer reading threads, 14 instead of 21, made both that case and 2,000 subscribers at 100k much worse, so the readers are short of processor time.

**What is left.** The table fits 20 ns for a message and 31 for a batch. At 100k messages a second a batch has one or two, so that case needs cheaper batches. Their profile is flat: the headers are
walked three times, with a bounds check for each field. Walking them once was not tried. On a shared host the same run varied by a factor of two, which hides a gain of that size.
