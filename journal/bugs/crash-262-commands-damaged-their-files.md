# crash-262: commands damaged the files that they rewrote

**Found by** an independent check of 2467017b.

**How it showed.** After root ran a command, the node could not read its own file. `member add` left a cluster file that did not parse. `key revoke` joined two IDs in a `revoked-keys` that lacked its last newline.

**Cause.** Each command wrote its file in its own way, and assumed that nobody had edited it.

**Fix.** `OperatorFile` does all such writing. It keeps the owner, mode and link, and starts an appended line on a line of its own. A rewritten cluster file is parsed before it replaces the old one.

**Test.** `OperatorFileTest` and `KeyRegisterTest`.
