# access-425: a rewritten key lost its ACL, and was opened to its group

**Found by** an independent check of the fix of crash-262.

**How it showed.** An ACL let the nodes' account read `node.key`. After `key rotate start` that account could not read it, and the file's group could.

**Cause.** The fix of crash-262 copied the mode and not the ACL. With an ACL, the mode's group bits are its mask.

**Fix.** The draft starts as a copy of the file, with its attributes, in a folder that only its maker can enter.

**Test.** `OperatorFileTest.rewrittenKeyKeepsItsAcl`.
