# hang-38: after a cleaner had emptied the shared-memory folder, no new subscriber got shared memory

**Found by** an independent check of 3303f0c2.

**How it showed.** A new subscriber that insisted on shared memory got nothing, and others used UDP, until the node or relay was restarted.

**Cause.** The stream's file was made once, and so was the file of loans. Linux cannot link a removed file again, and a new one would have to be swapped in under every thread that uses the term buffers.

**Fix.** The file stays as it is, and a Unix socket takes its name, with the permissions of an inbox. It passes a read-only descriptor of the file to whoever connects (`PublishedRegion`).

**Test.** `SharedStreamTest.newReaderMapsTheStreamAfterEachSweepOfTheFolder`.

**Cost.** A thread for each of the two files, which looks at the folder five times a second. After a sweep, a reader waits up to 10 ms for a writer that is paused, each time that it tries to attach; and
clients of earlier builds still use UDP.
An earlier build cannot start where a node was killed after a sweep, until the socket with the stream's name is removed.
