# hang-10: replays that the link held back kept a feed's slots

**Found by** an independent check of 9013643.

**How it showed.** Of 140 replays over links of 10 Mbit/s, half had got nothing after 25 s.

**Cause.** A slot is pinned for a time slice, but a reader that the link held back had its slice renewed, so that the disk would not be read for a whole stride at each short turn. On a full link that was every reader, for ever.

**Fix.** While others wait, a slice is renewed for 2 s at most, and for less if the queue would otherwise take over 4 s to go round.

**Test.** `ReplaySlotsTest`.

**Cost.** With more replays than slots on a full link, strides are read again: 16 a second or more for each feed, within what the disk's scheduler leaves to replays.
