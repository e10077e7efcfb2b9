# loss-6: after `--trust-disk` on a copy, the replaced host still counted

**Found by** an independent check of 9013643, which moved a node with a current copy of its folder.

**How it showed.** The old host came back later, with its disk and its witness, and elected a leader that lacked 100 acknowledged messages.

**Cause.** Only a node without standing was given a new admission number, so both hosts had the same one.

**Fix.** A node that was vouched for counts at once, and asks for a number in its reports. It takes the number from a heartbeat that names its incarnation. Its witness gives
standing only from then on, so a later process never takes another host's number for its own. `status` warns, across restarts, until a majority without it has saved the number.

**A second way.** An independent check of that fix moved two of five nodes together. Each new host helped to save the other's number, which neither old host then knew. An unconfirmed
node now helps to save a number only if every other node has saved it too, which on three nodes is as before.

**Test.** `DiskEvidenceTest.hostWhoseFolderWasCopiedAndVouchedForNoLongerCounts`, and the two after it. In the model: `trusted-copy`, and `unnumbered-trust` without the rule; `two-trusted`, and `confirm-each-other`.

**Cost.** One byte in `Report`. A node that is killed before it has met a leader must be vouched for again. While the warning lasts, the old host would still count. On five nodes it may last, and delay a
recovering node, until all are up. [hang-95](hang-95-vouched-nodes-admitted-nobody.md) and [loss-110](loss-110-a-vouched-node-voted-twice.md) have since changed both.
