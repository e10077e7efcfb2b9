# hang-268: new founders took in an earlier stream's members or store

**Found** by an independent check of 2467017b.

**How it showed.** Beside a forgotten standby, newly formatted nodes elected nobody. Beside a voter that was stopped late, they refused their new store.

**Cause.** A node without a stream believed any peer's list of members, and its account of the store.

**Fix.** A formatted node takes a list only from a founder. For the store, see [wrong-240](wrong-240-a-new-stream-inherited-expiry.md). We did not refuse every list: a folder that was formatted again in a running cluster must still find a leader that is an added member. So an old *founder* that is stopped late can still pass on its list, which lasts until the new nodes are restarted.

**Test.** `TakeOverTest.formattedFoundersIgnoreTheStandbyOfAnEarlierStream`.

**Cost.** None.
