# wrong-520: `backup` ignored an earlier `--start`

**Found by** an independent check, by reading. A simulated test then showed it.

**How it showed.** `backup --start 0` to a folder that began later exited 0, and added nothing before that.

**Cause.** Only a first backup read the option.

**Fix.** A backup starts at the earlier of its folder's start and `--start`.

**Test.** `UnequalDisksTest.backupThatIsGivenAnEarlierStartAddsWhatItsFolderLacks`.

**Cost.** None.
