# other-1097: `key rotate finish` overlooked a paused gateway, and locked it out

**Found by** an independent check.

**How it showed.** A gateway whose key had been forgotten was paused through the restarts of step 2. `finish` listed nobody, and exited 0.

**Cause.** The nodes keep the uses of old keys only in memory, and that step restarts them all.

**Fix.** `finish` also consults `issued-keys`, and is refused while an old key there is neither renewed nor revoked.

We did not save the nodes' lists across restarts. A session lapses after 10 s of silence anyway, so a saved list would need an end of its own, and would still miss a program that is merely stopped.
What is left is a key that was renewed and never installed, while its program is away.

**Test.** `KeyChangesIT.changeOfTheNodesKeyDoesNotFinishWhileAKeyThatNoNodeSees...`.

**Cost.** A key that is no longer used must be revoked, or `finish` needs `--shut-out`.
