# Nothing is dropped without a word

Both were found by reading, during a check against other systems' bug reports.

## A message that SoupBinTCP cannot carry

A packet holds 65,534 bytes, and a message up to 65,536. The relay sent a Debug packet and then an empty one. The standard tells clients to ignore Debug packets, and an empty packet also means "not for this key".
So Nassau's client went on, one message short, which breaks promise 2.

| option | verdict |
|---|---|
| Split the message over two packets | No. Packet numbers would no longer be the stream's. |
| Send a text in its place, or cut it short | No. A handler would take that for the message. |
| Lower the largest message to 65,526 bytes | No. Streams hold such messages already, and it breaks publishers that have no SoupBinTCP reader. |
| End of Session | No. It tells the client that it has missed nothing. |
| A Debug packet, and then close the connection | Chosen. Every other error of the relay does the same. |

The packet starts `oversize N:`, and gives the position for `kestrel sub` and the number at which to go on. A client that only reconnects gets no further, which is the point: skipping is now the reader's own act.
The price is that one publisher's message of that size stops every SoupBinTCP reader that may read it. A reader whose key is limited meets only those on its own topics and clients.

## A 403 is no proof that an object is unlocked

A versioned bucket accepts the deletion of a locked object, and hides it. So `BucketDeleter` looks for a lock first, but it took a 403 for "unreadable, so of no use". A 403 also comes for a moment while credentials change.
Now only a 404 lets the deletion go on unseen. Anything else fails it, and expiry tries again.

Simply dropping the 403 from the list would have stopped expiry for good at an object in an archival storage class, which answers GET with 403. HEAD answers for those, and for empty objects, whose 416 had been excused too.

The question whether the nodes may see locks had the same flaw: every 4xx but 403 counted as "this bucket has none", and was remembered. An expired token is a 400. Now only 404, 405, 501 and the error codes that speak of the request or of Object Lock count.
All this was tested against a mock and S3Proxy, and not against S3 itself.
