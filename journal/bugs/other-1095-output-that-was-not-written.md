# other-1095: `seal` exited 0 though its head was not written

**Found** by an independent check, with the output on a full disk. `backup`, `verify` and the other short commands did the same.

**Cause.** They print through `System.out`, which swallows errors, and nobody asked it.

**Fix.** Every command ends in `Termination.exit`, which now fails one whose output was lost, unless the reader of its pipe simply left.

**Test.** `VerbsIT.sealWhoseHeadCannotBeWrittenFails`.
