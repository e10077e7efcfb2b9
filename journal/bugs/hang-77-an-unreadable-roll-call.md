# hang-77: a roll call that could not be read

**Found by** an independent reading of the code.

**How it showed.** In the simulator: with a `roll-call` object that cannot be read, as one with another owner, nothing was uploaded after a total power loss, and nothing said why. And a drill whose call the real cluster could not read took that for silence, and wrote to the real store.

**Cause.** A failed read was only ever tried again.

**Fix.** After three failures in a row, a node that awaits clearance replaces the object with a call of its own, and a running cluster answers it unread. Only a call that is read back still counts as silence.

**Tests.** `StoreIdentityTest.callThatNoNodeCanRead...` and `drillWhoseCallTheRealClusterCannotRead...`.

**Cost.** While the store is down, every fourth look is a write or a deletion.
