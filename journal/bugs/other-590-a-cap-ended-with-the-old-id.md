# other-590: a cap ended when the key's old ID was retired

**Found by** an independent check of other-287's fix, as a suspicion.

**How it showed.** A capped key was renewed, and its cap lifted. It was then capped again by its old ID alone, as from a desk whose `issued-keys` lacks the renewal. After the last `key rotate` it had no cap.

**Cause.** `key rotate` removed the old ID's entry on the strength of a note in `issued-keys` that the cap had once been copied.

**Fix.** The note is gone. For each renewed key that it retires, the command asks the leader, and first gives the renewal an entry if it depends on the old ID's.

**Cost.** That run of `key rotate` makes two or three requests for each renewed key, and needs a majority even if none has a cap.

**Test.** `KeyChangesIT.capThatOnlyTheOldIdHasOutlivesItsRetirement`.
