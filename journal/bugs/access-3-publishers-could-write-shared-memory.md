# access-3: a publisher over shared memory could stop a node, or rewrite its stream

**Found by** an independent check of 9013643. docs/security.md had admitted both.

**How it showed.** A gateway cut its own pipe short, and all three nodes on its host died of SIGBUS. Another user in the folder's group, with no key, changed an
acknowledged message in a follower's term buffers, and a subscriber on another host got the change.

**Cause.** A pipe was a file that the publisher made in the node's folder. So the publisher needed the right to write there, which every file then granted too, and
the node mapped a file whose length another process controlled.

**Fix.** A pipe is a memfd that is sealed against shrinking, and is passed to the lane over a Unix socket. The lane maps nothing else. Clients then need only to read
the folder, so the node takes the group's right to write away, and maps no file that another user left there. Catching the fault was considered: the JVM
reports it some time after the access, when the lane may be in the middle of another session's work.

A second independent check broke the first form of this in three ways. Offers that no lane asked for piled up, and hid later ones. A sender could block the lane by holding
its file's position lock. And a user with no key could offer a pipe under another's session, whose name was no secret. So a thread of the inbox's own now takes every offer in at
once, the name is derived from the key, and a client that insists on shared memory offers again if it was not taken up.

**Test.** `InboxTest`, and `HostMemoryTest.theGroupCanWriteNeitherTheFolderNorItsFilesWhateverItCouldBefore`.

**Cost.** A socket and a thread for each lane, and a few system calls for each handshake; nothing for a message. A node and a relay that share a folder must run as its owner.
