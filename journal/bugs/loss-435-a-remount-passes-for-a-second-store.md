# loss-435: a remounted folder passes for a second store

**Found by** an independent check of loss-220's fix, and still open.

**How it showed.** The second store's mount was pointed at the first while the nodes ran. `seal` and `verify` passed with one copy.

**Cause.** `StoreGuard.reviewAliases` checks once in each process.

**Fix.** None has been tried. The check could be repeated for each seal.

**Test.** The case `storage/remount-passes-for-a-second-store`, which is expected to fail.
