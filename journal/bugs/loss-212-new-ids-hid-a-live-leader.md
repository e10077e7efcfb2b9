# loss-212: a take-over's new IDs hid a live leader

**Found** by an independent check of 2467017b.

**How it showed.** With `--voters 3,8,9`, a standby took over from two voters that still ran. They stopped, and about 110 acknowledged messages were gone. With `3,8,9,10` it ended in a division by zero.

**Cause.** The named IDs took the slots of voters 0 and 1 from the start, so those nodes' datagrams were dropped.

**Fix.** The survey of [loss-211](loss-211-a-loss-did-not-wait-for-added-members.md) goes by address, and needs no slot. No loss is accepted while a node in it has a leader. A named node that takes a voter's slot counts as a voter in the working list. We rejected refusing such IDs: six voters and a standby leave one slot, so no take-over would be possible.

**Test.** `TakeOverTest.takeOverChangesNothingBesideALeaderThoughTheNewIdsShareItsVotersSlots` and `newIdsMayTakeTheSlotsOfEveryLostVoter`.

**Cost.** Until the flag is settled, the node sends each member 50 inquiries a second.
