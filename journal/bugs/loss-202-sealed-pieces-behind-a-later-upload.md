# loss-202: a restore skipped sealed messages, and the nodes then deleted them

**Found by** an independent check of 2467017b.

**How it showed.** A sealed day ended in the pieces of one segment. The site was lost while that segment's upload was on its way, and the next had arrived. The restore went on from the later segment, and the nodes deleted the pieces.

**Cause.** A restore used pieces only behind the last whole segment. A piece was deleted as soon as the node took the stores to reach beyond it.

**Fix.** `restore` and `--accept-loss` stop if the store has pieces of an unexpired segment that it lacks, with whole segments after it. They name both ways on. A piece is deleted only if the same store has its segment whole, or age or an order lets it go.

**Test.** `UnfinishedUploadTest`.

**Cost.** Such a restore needs the operator to move objects aside. Ending at the pieces gives up the segments behind the gap. Deleting a segment's pieces takes two more reads.

**Tried, or weighed.** Ending at the pieces without asking is unsafe: a write-once store keeps old pieces, so one lost object would cut off days. Serving both would need a stride that ends in a hole, which no feed or reader knows. The first test refused the upload, but a refused upload holds later ones back; only one that hangs leaves this order.
