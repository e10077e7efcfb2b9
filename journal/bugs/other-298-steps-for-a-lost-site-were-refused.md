# other-298: two steps for a lost site were refused as written

**Found** by an independent check of 2467017b.

**How it showed.** In a take-over, each standby asked for `revoked-keys`. In a restore, nodes refused `--voters` without `--accept-loss`.

**Cause.** The two pages left out a file and a flag that the command needs.

**Fix.** The steps name them.

**Test.** None, as only the pages changed.

**Cost.** None.
