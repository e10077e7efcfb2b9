# loss-3: a start cut a committed log at a flipped bit, and called the disk intact

**Found by** an independent check of 9013643, which flipped a bit in the last segment but one.

**How it showed.** The start deleted the later, sound segments and logged nothing. `--trust-disk`, an empty third node or `--accept-loss` then went on without
a third of the acknowledged messages.

**Cause.** `Recovery` took every break for a torn write, unless a witness said otherwise, and deleted the evidence.

**Fix.** `Recovery` deletes nothing: it bounds its search instead, and the writer overwrites what follows the break. It then reads on beyond the break. A seal of the broken
segment, or a commit position that a later segment states, cannot come from a torn write or a truncation, so the disk is marked as lost, before any other file
is written. Within one segment a torn write can leave a later batch, so there is no mark. But the position that such a batch states is true either way: the node
votes for no shorter log, which costs a sound cluster nothing. No loss is accepted short of that position; the node with the flag stops and names the file.
The simulator then found a node that took a leader's seal ahead of its own log, after a failed sync, and marked its sound disk. None is taken so early now (`AgreementTest`).

**A second way.** An independent check of that fix zeroed 16 KiB across a stride's start, where the search gave up, and lost 700 messages in silence. The whole rest of the
segment is now searched, for any header that names its own position, and past blocks that cannot be read. Batches of an earlier epoch than the log's last are
passed over: left beyond a log that had gone on, they kept a sound cluster from electing anybody.

**A fault of that fix.** Another check made messages look like batches of a later position. Recycled files kept them, and after a reboot nobody was elected. A header now counts only at a
stride's start or if it holds its predecessor's checksum. The search by position is kept for files that were never full, so in a recycled file a lost header in the last stride goes unnoticed.

**Test.** The first three of `DiskEvidenceTest`, and five in `RecoveryTest`, one of which replaces a test that required the deletion. In the model: `cuts`, and `unmarked-cut` without the rule.

**Cost.** A start without a witness reads the rest of its last segment. `Announcement` has two more fields. A publisher who guesses where a log will end could plant a false batch
in a message; if that write is torn, its node would then vote for nobody until the file is cut. Damage to the last 20 ms of a log, or to everything from some point to its end, still looks like a torn write after a reboot.
