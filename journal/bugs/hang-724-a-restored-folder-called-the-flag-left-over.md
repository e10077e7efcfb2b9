# hang-724: a restored folder called the flag left over

**Found by** an independent check of loss-440's fix.

**How it showed.** After a second restore on one host, `--accept-loss` was ignored, if `restore` and `node` were given different copies of the cluster file.

**Cause.** `restore` marked the folder as restored only if it saw a used flag's mark beside its own cluster file.

**Fix.** It always marks the folder.

**Test.** `UsedFlagMarkTest`.

**Cost.** None.
