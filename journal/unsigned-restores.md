# Forged restores, and a store that passed for filled

## A forger only had to name another key

**Problem.** A restore refused a piece of the unfinished segment whose signature was wrong, but took one that named another key, with a warning. So the signature stopped nobody.
We had reasoned that `node.key` may burn with the site, and that a forger could append an unsigned segment anyway. The second point was a reason to close that way too. A backup had no signature that a restore checked.

| option | |
|---|---|
| Refuse only such pieces | The forger fills the segment, and stores it with an unsigned index. |
| List the stream's keys in the log | The restore reads that list from the same store. |
| Exempt stores that look like an earlier release's | The forger makes the store look so. |
| Drop what is unsigned, and go on | It gives up sealed messages after an honest change of key. |
| **The source's end must be signed, or match a kept head, or the operator must say so** | Chosen. The hash chain ties the rest to the end. |

The price is a flag, `--trust-unsigned`, in two honest cases: the last segment was uploaded by an earlier release, or under a key that is gone. Both end with the next full segment.
A node whose own disk is committed as far as the store takes nothing from it, and is not asked.

| change | what it closes by itself | test in `UnsignedRestoreTest` |
|---|---|---|
| Pieces must be signed | A changed message in the unfinished segment | `nodeThatAcceptsALossRefuses...`, `restoreRefusesAForgedPiece...` |
| The last index must be signed | A store that is rechained and stripped of its signatures | `forgerWhoLeavesOnlyWholeSegments...` |
| The manifest bears its author's grant and a MAC | A backup whose head was made to match | `backupWhoseManifest...` |
| Both secrets of a `node.key` in mid-change count | A needless refusal | `restoreInTheMiddleOfAChangeOfKey...` |

With the two calls of the checks taken out, the five tests that expect a refusal fail.

**A wrong guess.** We expected the head from the last `seal` to be a store's very end. But a few bytes of the leader's own records may follow it, even on an idle stream. So that way is sure only for a backup.

**A forger who writes during the restore.** An independent check restored two forgeries by changing the source after it had been checked. Both are now refused.

| the forger's move | why it worked | the fix |
|---|---|---|
| It replaces the signed pieces with a whole, unsigned segment. | A reader that misses a piece takes the segment, which a running cluster may just have finished. | That segment must be signed too. |
| It shows the true piece beside a forged manifest until a kept head has been confirmed. | The copy was verified against the manifest's head, which nothing compared with the kept one. | The two heads must be equal. |

Without such timing, a forged segment could not be made to pass for the unfinished one.

**A revoked key's manifest is still taken.** An honest backup must outlive the key that took it, and any key that reads the whole stream can sign a manifest, revoked or not. So refusing would stop few forgers, and the manual says to keep a head.

**What remains** is the assumption about the only copy: unsigned segments before a missing index have no chain to the signed end. The gap itself is reported.

A second independent reader then found that a head from before the source's end was still held only against the source, and restored a forged message that lay before it.
One rule now covers every kept head: the finished copy is held to it. If the head precedes the copy, the last seal that was chained from it stands in.

## `seal` believed the survey of a node that was behind

**Problem.** After `claim-store --empty`, `seal` waits until some node has listed the store and found nothing to copy. A reader doubted that this holds if the node's stored end jumps afterwards. It does not.
A node that is cut off from its peers takes the upload lease, and surveys only as far as it knows the stream, which may be nothing. When it returns, it copies the log afresh, and its stored end jumps.
It then confirmed a `seal` and deleted the store's mark, and a restore from that store lacked the stream's start. `SealTrustTest.surveyByANodeThatWasFarBehind...` failed on 4 seeds of 4.

| option | |
|---|---|
| Forget the survey at each jump | Uploads that end out of order make the end jump too, in another place. We scripted that, and it held on 4 seeds, but nothing rules it out. |
| Wait for a survey that reaches the present end | A busy stream always outruns it. |
| **A survey records its end, and `seal` lists the rest** | Chosen. It does not matter how the end moved. It costs one listing for each 2,048 segments, and only while the mark is there. |

A node that hears no majority no longer deletes the mark, as it cannot know how far the store should reach.
