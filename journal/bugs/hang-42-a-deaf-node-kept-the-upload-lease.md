# hang-42: a node that heard no peer kept the upload lease

**Found by** an independent check of 3303f0c2.

**How it showed.** The holder's peers could still ask for its account, but nothing else reached it, as behind a firewall. Nothing was uploaded, and the disks filled.

**Cause.** A holder judged whether it kept up by its peers' accounts. With none, it seemed to be ahead, though it could agree on no more seals.

**Fix.** A node that hears no majority says so in place of its lease's number, and its peers pass it over. To call it unfit would also keep it from clearing a restored node to write. It still uploads what it has, so a lone survivor does too.

**Test.** `OffloadScenarioTest.holderThatAnswersButHearsNobodyIsReplaced`.

**Cost.** None. `kestrel_upload_lease_held` stays 1 on that node until it hears of its successor.
