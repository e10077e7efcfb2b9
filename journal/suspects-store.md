# Suspects: the archive, cold stores and backups

Independent checks had raised these without showing them. *Run* means a simulated or unit test. *Read* means that only the code or the documents were read.

## Shown, and fixed

| suspicion | done | outcome |
|---|---|---|
| `backup` ignores an earlier `--start` | run | wrong-520 |
| `expire` plans from the voters alone, and never names a standby as pending | run | wrong-521 |
| An end time that has expired stops a reader at position 0 | run | wrong-522 |
| One standby's expiry makes `verify` pass | run | wrong-523 |
| A damaged segment is set aside without waiting for standbys | run | wrong-524 |
| A file `*.aside` that cannot be opened stops its node | run | crash-525 |
| An unreadable index stops the cold scrub on nodes that lack its seal | run | hang-526 |
| A failed write leaves its draft in a folder store | run | other-527 |
| A backup never puts back its record of the history | run | other-528 |
| An interrupted backup's folder cannot become the store | run | wrong-239 |

Each has [its note](bugs/README.md).

## Not changed

| suspicion | done | outcome |
|---|---|---|
| A slow store of two leaves a hole when the site is lost | run, on four seeds with uploads of up to 8 s | On one seed both stores lacked two segments of the last 15 s, as the slow store was listed first. The accepted loss named the first hole. That is within the minute that the cold tier may lose. On the others, the stores were alike after the next `seal`. |
| A node with lasting damage never asks members that have joined since | run | It held: `lastingDamageIsRepairedFromAMemberThatHasJoinedSince`. |
| A restore brings back what was expired by hand | run, from a store | It held in the plain case. Before the hand-over it is wrong-632, which is open. Objects under a legal hold were served before the restore as after it. A backup does bring such messages back, as its page says (read). |
| A store that has lost its newest objects, or an older backup, restores as complete | run, from a store | A stated limit. With the seal's head, `restore` refuses. Without, it restores what is there and prints that end, as nothing in the source shows more. |
| One stride that is damaged everywhere costs its whole segment | run | Still so if no node ever has that stride. The files are kept, and [mend each other](bugs/hang-33-a-damaged-last-copy-held-readers.md) otherwise. |
| An earlier store deletes what a later one holds back under a legal hold | read | A stated limit. Those segments have expired, and the held copy stays. |
| The scrubs are too slow for a large archive, or at the peak, and an unchecked node votes | read | A matter of speed. The paces are settings. |
| A restore names only the holes among the last 256 segments | run, with 300 segments | A stated limit. The start did not name an older hole, but within 15 s the nodes counted it as damage, a replay failed there, and `verify` found it. |
| The write after a deletion of `tail` has no guard against a torn sector | run | loss-631. |
| `expire` just after an accepted loss says "No node supplies the stream" | run | other-751. |
| `verify` reads the newest segments only from memory | read | Fixed earlier, as wrong-221 and wrong-429. |
| After a restore, objects that are lost from the store's start pass for expired by the clocks alone | read | Only for segments of file format 1, which have nothing else to go by. |
| A small file of format 1 that is swapped for another is believed | read | Still so, as that format does not name its files. It takes someone who renames files in the folder. |
| The warning of late expiry is silent while timestamps are ahead | read | Still so. Messages are only kept longer. |
| A later segment's age stands in for an unreadable one's, and is remembered | read | Still so. Messages are only kept longer. |
| The survey takes any object of a segment for the one that its index names | run | Still so: with an old object renamed, `seal` passed, as it does if one has rotted. A replay failed there, and `verify` found it. |
| With a budget of six segments, the cold scrub all but stops | read | Not settled. |
| After a change of members, two nodes scrub the same share of the store | read | Possible in one round. Each node's share rotates, so all is read in the end. |
| One store that is down, or one held object, stops recycling or expiry | read | Stated limits. |

## Not tried

- A leaping boot clock adds up to 300 ms to the log's clock at each election.
- Two earlier fixes lack a test of their harm: a checkpoint just before a gap, and a killed node's polled write.
- Real buckets, a store that loses power, and two `claim-store` at once.
- One sound and one forged copy without hashes; slow cold expiry; the upload lease passing back and forth; a full disk without `tail`; a restarted node passing its budget.
