# `key revoke` fails closed

**The problem** was what remained of [access-251](bugs/access-251-revoke-missed-an-id.md). Release 0.2.0 renewed a key to an ID that follows only from a root. After one more change of the nodes' key that root is gone,
so revoking the first ID without `issued-keys` missed the present one, and exited 0. Nothing shows whether a given old ID was renewed in that way.

| option | verdict |
|---|---|
| Keep retired roots, to compute the old renewals | No. A change exists to discard them. |
| Log each pair of IDs | No. The pairs in question were made long ago, and are in no log. |
| Succeed only if the key's latest known ID descends from a root that a member accepts | Chosen. Users lose the convenience of naming a retired ID away from `issued-keys`. |

That one rule replaces three: the check for a stale register ([access-424](bugs/access-424-revoke-trusted-an-old-register.md)), the exception for the operator's key without a label, and its variant for nodes of 0.2.0.

**The command still revokes the named ID, and then fails.** Asking first would look tidier, but a revocation must be noted even when no node answers, and for every renewal since 0.2.0 it does withdraw the key.
So the error costs a second command, and never leaves a key working that the old behaviour would have stopped.

**False alarms.** A key from before there were labels fails the check between `rotate switch` and its renewal, and so does a retired key that was never renewed. Both are revoked all the same.

**What stays.** The first guess was that `hashedSuccessorOf` and `RenewalCache` could go too. They serve stored keys and logs, not old programs: a log may hold the revocation of only the renewal, and without them its old ID would work again.
The leader's record for the successor with the same serial number stays as well, since client IDs are freed by the exact ID that opened them.

**What went with 0.2.0's programs.** `key cap` no longer reads its own `key_rates` for a leader that does not tell its own. Removing the copy of a cap that `key renew` makes was tried, and undone:
a renewal with another serial number still needs it, and three tests hold the command to it.

**Test.** `KeyChangesIT.revocationOfARetiredIdFailsUnlessTheRegisterLeadsToThePresentOne` makes such a renewal and two changes on real nodes. It shows that the key does still work after the failed command.
