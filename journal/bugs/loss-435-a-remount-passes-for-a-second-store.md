# loss-435: a remounted folder passed for a second store

**Found by** an independent check.

**How it showed.** The second store's mount was changed to lead to the first while the nodes ran. `seal` passed, and the nodes recycled what had only one copy.

**Cause.** Each process compared the stores once.

**Fix.** Each store of a list has a random number of its own, in the object `place`. A node compares those whenever it confirms the stores: before it recycles, and after the uploads of a `seal`. Where they are equal or missing, a scratch object decides as before, so a true copy of a store just gets a new number.

**Test.** In `IndependentStoresTest`: `noSealIsConfirmedOnce...`, `nothingIsRecycledOnce...`, and `trueCopyOfTheFirstStoreIsASecondStore` for what must still work.

**Cost.** One more small object in each store of a list, and one more read of each store wherever its identity is confirmed, which is about twice for each segment.

**Weighed.** A scratch object for every segment would stay for good in a bucket that locks objects. A check by the clock would leave a window.
