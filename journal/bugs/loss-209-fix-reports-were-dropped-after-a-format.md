# loss-209: after a new `format`, the FIX gateway dropped its reports

**Found by** an independent check of 2467017b.

**How it showed.** After the documented steps, an order traded and got no report.

**Cause.** The newest ExecID in QuickFIX/J's store was a position of the old stream, and every report up to it was skipped.

**Fix.** The file `client-N.reports` replaces `client-N.position`. It names the stream, and the first message in the store that belongs to that stream. On another stream the gateway forgets the positions.
The old file is read only if there is no new one, and the copy of the results is still there.

**Test.** `FixSessionIT.ordersAreReportedAfterANewFormatOfBothClusters`.

**Cost.** A new file in `fix-store`. ExecIDs still start again with a new stream.

**Not chosen.** The stream's ID could not go into the old file, which operators have been told to delete.
