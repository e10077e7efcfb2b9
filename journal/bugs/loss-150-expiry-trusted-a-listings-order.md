# loss-150: expiry trusted the order of a bucket's listing, and its answer to a deletion

**Found by** comparing the S3 client with Amazon's documents, and then shown against a mock on loopback. Nothing here ran against a real bucket.

## An unsorted listing

**How it showed.** Expiry deleted every name that was listed before an old index. Directory buckets do not sort their listings. With a retention of 100 s, a segment's only copy went after 27 s.
The same order decided where the store starts, and where it ends for a restore.

| option | result |
|---|---|
| Refuse a page that does not ascend | Not enough. If the folders come in any order and each is sorted inside, every page ascends. The last order in `S3StoreTest` is of that kind. |
| Sort the page | The same fault: the oldest name may be on a later page. |
| List the whole prefix | 20,000 requests for one listing at 10 million segments. |
| List the folders to their end, then each folder that is needed to its end, and sort in the client | Chosen (`BucketListing`). It is what `FolderStore` already did. |

**Cost, computed.** A folder holds 64 GiB of the stream, which is 3 pages with default segments. The list of folders is 1 page up to 68 TB, and 10 pages at 622 TB. So a listing takes 2 to 13 requests where it took one.
With segments of 1 MiB a full folder is 132 pages.

## A locked object in a versioned bucket

**How it showed.** A plain DELETE succeeds there even under a legal hold: it adds a delete marker. The held segment left the stream without the promised warning.

| option | result |
|---|---|
| Delete the version itself, which the bucket refuses under a lock | It also destroys the versions that the manual offers as a way back from a mistake, and a refusal cannot be told from a missing right. |
| Read the lock's headers first | Chosen. It costs one more request for each deleted object. |

S3 leaves those headers out if the caller may not read them. So in a versioned bucket the client tries that right once, and deletes nothing until it has it. The warning names the right.
Scratch objects are deleted whatever their locks, as a default retention locks them too.

A bucket with a default retention also refused every upload, for lack of `Content-MD5`. The client now sends it from the first refusal that asks for it. Sending it always would cost about half a core at peak (estimated from 600 MB/s).

**Tests.** `S3StoreTest`: 6 of its 8 cases failed before the change. The other two are the sorted order and the scratch object.
