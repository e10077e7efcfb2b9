# loss-214 and crash-262: commands lost or damaged the files that they wrote

**Found by** an independent check of 2467017b.

**How it showed.** A power cut undid `last-loss`, `revoked-keys`, the marks of `format`, and deletions that a command had reported. Run by root, `member add` and `key rotate` left files that the node could not read. A `]` in a comment made `member add` break the cluster file, and `key revoke` joined two IDs if the last line had no newline.

**Cause.** Each command wrote in its own way. Only one way synced the folder, none kept the owner, and none read its result.

**Fix.** `OperatorFile` replaces, creates, appends, renames and deletes, and syncs the folder each time. A replacement keeps the owner, group, mode and symbolic link. `Toml.withArray` takes only an edit that parses to the old content with the new value. `FolderStore.delete` syncs too.

**Test.** `OperatorFileTest`, which counts the syncs with the flight recorder, and `KeyRegisterTest`. The sync in `FolderStore` has no test.

**Cost.** One sync for each object that is deleted from a folder store. A user who cannot keep a private file's owner can no longer rewrite it. Hard links and ACLs are not kept.
