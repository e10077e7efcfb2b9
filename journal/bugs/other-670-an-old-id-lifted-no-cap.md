# other-670: a renewed key's old ID could set its cap, but not lift it

**Found by** an independent check.

**How it showed.** `key cap OLD_ID --remove` succeeded, and the key stayed capped. Once that ID was retired, the command even said "has no cap".

**Cause.** The leader takes the removal of an old ID's entry for that ID's retirement, as `key rotate finish` of 0.2.0 sends just that. The command passed it on, to free a place in a full table.

**Fix.** `--remove` also names the key's newest ID, which follows from the [serial number](access-251-revoke-missed-an-id.md) and the leader's root. For a retired ID the command shows its renewal's cap.
`key rotate` hands over only the caps of renewals that `issued-keys` shows. Any other was lost at the next change, and now holds for every later ID.

**Test.** `RenewedKeyIT`, and `RenewedKeyTest.capOfAnIdFromBeforeTwoChangesHoldsForThePresentOne`.

**Cost.** Up to three more requests. Under a leader of 0.2.0, this release's command cannot free an old ID's place alone.
