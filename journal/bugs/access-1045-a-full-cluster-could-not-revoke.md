# access-1045: no key could be revoked while gateways had every place

**Found by** an independent check of 2acda214.

**How it showed.** With a key for each gateway and all of `max_sessions` in use, `key revoke` and `step-down` were turned away, and the key went on working.

**Cause.** Both commands need a publisher's session, and only a key with two sessions more than the newcomer gave way.

**Fix.** A connection that has only commands says so in its `Hello`, in place of a gateway. Each lane keeps four places for those of admin keys. Keeping them for admin keys as such would have let gateways with the operator's key take them.

**Test.** `KeptPlacesTest.operatorRevokesAKeyAndMovesTheLeadWhileGatewaysHaveEveryPlace`.

**Cost.** Both the command and the nodes must be of 0.4.0. An older node takes the mark for a client ID, which does no harm.
