# loss-1003: held segments were deleted once the bucket's policy stopped showing locks

**Found by** an independent check.

**How it showed.** The nodes had expired something from a versioned bucket. The policy then lost `s3:GetObjectLegalHold`, and a segment under a legal hold fell due. It was deleted with all that was due after it, and a replay lacked 384 messages.

**Cause.** A `HEAD` silently leaves out the locks that the caller may not see. `BucketDeleter` tried the right to see them once, and remembered it for the life of the process.

**Fix.** For each object that has a version, the node asks for that object's hold and for its retention, and goes by those answers. A refusal keeps the object.

| option | verdict |
|---|---|
| Try the right again after each batch's `HEAD`s. | Not built. A right that returns between the `HEAD` and the trial proves a description that had left the lock out. |
| **Ask for each object's own locks.** | Chosen. The answer is the lock itself, so there is nothing to remember. |

The same mistake was made for the version `null`, which was taken for a bucket without versions. It is what Amazon gives an object from before versioning was turned on, and such an object can be locked.

**Tests.** In `S3StoreTest`: `heldSegmentStaysOnceTheRightToSeeLocksHasBeenWithdrawn`, `heldSegmentStaysIfTheRightToSeeLocksReturns...` and `objectFromBeforeTheBucketKeptVersions...`.

**On a real server.** Three nodes ran against MinIO 2025-01-20 on loopback, with Object Lock and a user of their own. 0.3.0 deleted the held segment once the policy had lost that right.
The new build deleted nothing while the right was missing, stopped at the held segment once it was back, and went on when the hold was lifted.

**Cost.** In a bucket that keeps versions, two more requests for each object. They run ahead of the deletions, so the test of the rate still passes with 100 ms a request.
