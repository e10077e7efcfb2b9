# hang-29: a catch-up stayed with a slow source

**Found by** an independent check of the first fixes. 9013643 has it too.

**How it showed.** A restarted node copied from a follower whose disk read slowly, and fell ever further behind, while the leader's disk was idle.

**Cause.** A follower ranks above the leader as a source, and was left only if it supplied nothing at all.

**Fix.** A catch-up that has had room for more, and has hardly gained for 4 s, tries the other sources, and stays with the fastest. With `catch_up_priority = false` it does not, as publishers then go first.
An independent check found that a source which had been slow once was never tried again. It now is after 10 s, if the present one is too slow as well.

**Test.** `CurrentSourceTest.catchUpLeavesAFollowerWhoseDiskIsSlowerThanTheStream`, and `catchUpGoesBackToAFollowerThatWasSlowOnlyForAWhile`.

**Cost.** Such a catch-up may now take a share of the leader's disk and link.
