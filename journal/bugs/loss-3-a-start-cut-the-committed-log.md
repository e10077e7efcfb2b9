# loss-3: a start cut a committed log at a flipped bit, and called the disk intact

**Found by** an independent check of 9013643, which flipped a bit in the last segment but one.

**How it showed.** The start deleted the later, sound segments and logged nothing. `--trust-disk`, an empty third node or `--accept-loss` then went on without
a third of the acknowledged messages.

**Cause.** `Recovery` took every break for a torn write, unless a witness said otherwise, and deleted the evidence.

**Fix.** `Recovery` deletes nothing, and the writer overwrites what follows the break. Each node records, in the file `committed`, a committed position that its disk has synced. A thread of its own
does that every 10 ms, so no message waits for it. No truncation goes below a commit, so a log that is behind its record has been damaged, whatever is left beyond the break. The disk is then marked as lost
before any other file is written, and the node votes for no shorter log. If batches follow the break, no loss is accepted short of that position: the node with the flag stops and names the file.
A seal of the broken segment and a commit that a later segment states count in the same way. The simulator found a node that took a leader's seal ahead of its own log, after a
failed sync, and marked its sound disk. None is taken so early now (`AgreementTest`).

**What was tried first.** A search beyond the break for sound batches that state a commit. Independent checks beat it three times: damage across a stride's start ended the search; a message that was made
to look like a batch kept a sound cluster from electing anybody; and a file that was cut short left nothing to find. The record was then put in the search's place, and a fourth check showed that to be too little: it trails by more on a slow disk,
and a folder of an earlier release has none. So both count. A fifth showed that the search cannot be confined to batches that no publisher can forge: one
bad header then hides a sound marker that is newer than the record. So a file that was never full is searched by position, as before. What is found withholds the node's vote, but marks nothing, as a torn write can leave it.

**Forged batches.** A forged batch that a torn write left in such a file blocked elections, as it could be byte for byte a true batch beyond a lost block. Now a marker bears a 32-bit code of its epoch and commit position,
under the nodes' key, in a field that was zero (`MarkerMac`). One that is found by position counts only with the right code. A publisher can copy a true marker, but that states what is true. If the log's last marker has no code, as
an earlier release led, all are believed as before. So an old folder loses no evidence, unless an old leader took over from a new one within the very bytes that are lost. It costs one AES block for each marker.

**What no record can show.** Node C is behind, A's disk is lost, and B has rebooted. In one world the power failed while B wrote a batch, which nobody acknowledged. In the other B synced it, A acknowledged it,
and B's disk then lost that one write. Whatever B writes with the batch can land in the first world too, and whatever it writes afterwards comes after the acknowledgment, unless every message waits for a second sync.
So all three disks are the same in both. Nor can the cluster refuse to go on from a rebooted disk beside a lost one: the first world is one bad disk and a power cut, which promises 1 and 6 say needs no operator. B and C
agreeing proves nothing either, as they agree in both. The second world has two faulty disks of three, and is now confined to the messages whose commit B had not recorded: those of its last 10 ms, or of four syncs if its disk is slow. A device that
tears a sector is found out within the same bound.

**Nearby.** A start that could not read the boot's ID deleted the witness, and one that could not examine the shared folder took the witness for absent. The first now keeps it as evidence, and the second stops.
`cp` over the newest segment keeps the inode, so the writer sees nothing; the record shows it at the next start, and the scrub before that.

**Test.** The first ten of `DiskEvidenceTest`, `RecoveryTest`, `WitnessTest` and `HostMemoryTest`. In the model: `cuts`, and `unmarked-cut` without the rule.

**Cost.** One more thread and file, and up to 100 small synced writes a second while the stream moves, but at most a quarter of a slow disk's time. A start without a witness reads the rest of its last segment. Damage in the last segment now marks the disk, as damage in earlier ones did:
if a majority has some at a total power loss, an operator must accept the loss. `Announcement` has three more fields.
