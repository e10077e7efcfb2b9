# wrong-497: revoking the operator's first key was said to have failed

**Found by** `ExamplesIT.engineWhoseKeyIsRevokedSaysSoAndStops`, after access-424's fix. No release had it.

**How it showed.** `key revoke operator.key` revoked the key, and then exited 1, blaming a change of the nodes' key that had never happened.

**Cause.** An ID without an accepted root's label was taken for a retired one. The ID that `init` draws has no label.

**Fix.** That one ID does not count as retired while the leader accepts the founders' root. At first only `node.key` showed that, so away from it the command still failed. The leader now says so in `AdminState`.

**Test.** The one that found it, and `KeyChangesIT.operatorsFirstKeyIsRevoked...`, with and without `node.key`.

**Cost.** One optional byte. A leader of 0.2.0 does not send it, so until that is upgraded the confirmation takes `node.key`.
