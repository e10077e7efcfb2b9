# loss-6: after `--trust-disk` on a copy, the replaced host still counted

**Found by** an independent check of 9013643, which moved a node with a current copy of its folder.

**How it showed.** The old host came back later, with its disk and its witness, and elected a leader that lacked 100 acknowledged messages.

**Cause.** Only a node without standing was given a new admission number, so both hosts had the same one.

**Fix.** A node that was vouched for counts at once, and asks for a number in its reports. It takes the number from a heartbeat that names its incarnation. Its witness gives
standing only from then on, so a later process never takes another host's number for its own. `status` warns, across restarts, until a majority without it has saved the number.

**Test.** `DiskEvidenceTest.hostWhoseFolderWasCopiedAndVouchedForNoLongerCounts`, and the test after it. In the model: `trusted-copy`, and `unnumbered-trust` without the rule.

**Cost.** One byte in `Report`. A node that is killed before it has met a leader must be vouched for again. While the warning lasts, the old host would still count.
