# hang-657: a subscription that nobody read hid new members

**Found by** an independent check, on real processes.

**How it showed.** A `Kestrel` had such a subscription while every founder was replaced. All its later gateways were refused with "no majority", even after the subscription had been read again.

**Cause.** `MemberWatch` rested while any subscription was open, though that learns only when it is read. And a connection took the program's list only when it was made.

**Fix.** The watch rests only while a subscription is being read, or there is a gateway. A connection takes each later list that its program learns.

**Test.** `ProgramMembersTest.connectionThatKnowsOnlyTheFoundersTakesTheMembersThatItsProgramLearnsLater`, and the client that does not read in `MembersIT`.

**Cost.** One volatile read in a connection's cycle, and one in a subscription's poll.
