# wrong-521: `expire` overlooked what a standby kept

**Found by** an independent check by reading, and another on real processes.

**How it showed.** `expire` said that there was nothing to expire, while a standby kept and served those messages. With a later position, it deleted them without having shown them. It never named a standby as pending.

**Cause.** It asked only the voters.

**Fix.** It asks every member. If one that may keep more is silent, it plans from position 0.

**Test.** `UnequalDisksTest.expireDeletesWhatOnlyAStandbyKeepsAndNamesOneThatIsDown`.

**Cost.** It waits half a second for a silent standby, and up to `--timeout` for one that is slow to delete.
