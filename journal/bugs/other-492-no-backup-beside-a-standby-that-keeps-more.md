# other-492: no first backup beside a standby that kept more

**Found by** an independent check.

**How it showed.** Once every voter's disk had been replaced, `backup` failed for lack of a seal, though `verify` passed.

**Cause.** It asked only the voters, whose new folders had no seals of what only the standby kept.

**Fix.** It asks every member. A standby's seal counts on the same terms as a voter's: a majority must have agreed with its chain.

**Test.** `UnequalDisksTest.firstBackupTakesTheStandbysSealsOnceEveryVotersDiskHasBeenReplaced`.

**Cost.** None.
