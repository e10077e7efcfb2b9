# wrong-497: revoking the operator's first key was said to have failed

**Found by** `ExamplesIT.engineWhoseKeyIsRevokedSaysSoAndStops`, after access-424's fix. No release had it.

**How it showed.** `key revoke operator.key` revoked the key, and then exited 1, blaming a change of the nodes' key that had never happened.

**Cause.** An ID without an accepted root's label was taken for a retired one. The ID that `init` draws has no label.

**Fix.** That one ID does not count as retired while the leader accepts the founders' root. Only `node.key` shows that, beside the cluster file or given with `--key` (which the first fix overlooked). Without it the command still revokes such a key and cannot confirm it, as in [access-251](../../docs/known-issues.md).

**Test.** The one that found it, and `KeyChangesIT.operatorsFirstKeyIsRevokedWithANodesKeyFromElsewhere`.
