# loss-20: with another `segment`, `--accept-loss` took a full cold tier for an empty one

**Found by** an independent check of the fix for crash-3, which restored a cluster with the default size in its file. 9013643 has it too.

**How it showed.** A new history began from no messages, with no warning, and a second try with the right file found none either.

**Cause.** An index of another length reads as damaged, and the search for the store's end took a damaged index for an absent one.

**Fix.** The search reads the size from the seal at the start of each index that it lists, and fails if that differs. So does a leader's comparison with the store. The
import also stops, and names the index, if one is listed beyond the last that is intact.

**Test.** The last two of `AcceptLossKeepsTest`.

**Cost.** None.
