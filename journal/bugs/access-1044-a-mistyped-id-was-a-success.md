# access-1044: `key revoke` reported success for an ID that was never issued

**Found by** an independent check.

**How it showed.** With one wrong digit, `key revoke` and `key cap` exited 0, and the stolen key worked on.

**Cause.** The nodes keep no list of keys, so they take any ID. The tool consulted `issued-keys` only during a change of the nodes' key.

**Fix.** Both still make the change, as the key may come from another folder. They then exit 1 if the register has issued keys, but none with that serial number. A line that a revocation has added does not count, so a second try fails too.
Removing a cap that existed is a success whatever the ID. A key that is named by its file is a success if the nodes' key shows that file to be genuine. With no register, as on another host, nothing can tell.

**Tests.** `KeysIT.mistypedIdIsRevoked...` and `keyFromAnotherFolder...`.

**Cost.** A script that names by ID a key from another folder now sees exit code 1.
