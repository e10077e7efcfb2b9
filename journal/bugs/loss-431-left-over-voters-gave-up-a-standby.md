# loss-431: a left-over `--accept-loss --voters` gave up an absent standby

**Found** by an independent check.

**How it showed.** The voters came back on empty disks while their standby rebooted. The flags in their service files gave up the whole stream.

**Cause.** With `--voters`, only absent voters counted as absent, so no reason to wait was looked for.

**Fix.** Every absent member counts, with or without `--voters`.

**Test.** `TakeOverTest.flagThatIsLeftOverWithVotersGivesUpNoAbsentStandby`.

**Cost.** After an earlier loss, `--voters` needs `--accept-loss=HISTORY` to give up a standby too.
