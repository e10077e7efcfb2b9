# wrong-86: clients were misled in five small ways

**Found by** an independent check of 3303f0c2.

| how it showed | cause | fix | test |
|---|---|---|---|
| `sub` ended because one node called its key bad, before another had answered | It took that hint, which anyone can forge, for final after 200 ms | The hint only explains a start that is overdue, and ends no subscriber that has started | `KeysIT.oneNodesWordThatAKeyIsBadDoesNotEndASubscriber` |
| A SoupBinTCP client that had sent anything behind a rejected login was reset, which ends TCP's resending of a lost Login Rejected | The relay closed with input unread | It reads on until the client closes, for 3 s at most | `SoupBinTcpIT.aRejectedLoginIsNotResetForWhatItsClientSendsMeanwhile` |
| `sub --via shm --from POSITION` followed the live stream over UDP, with no word | A replay goes on over UDP until shared memory has what comes next | It says so after 5 s. It goes on, as a reader must also when its own node dies | `VerbsIT.subThatAsksForSharedMemorySaysSoWhenItFollowsOverUdp` |
| `publish.py` died with a traceback on a long line | No check | One sentence | `SoupBinTcpIT.thePythonPublisherSaysThatALineIsTooLong` |
| A relay that was out of touch told an admin to use an admin key | One text serves nodes and relays | It is now true of both | None |

**Cost.** `sub` with a wrong key fails after 5 s, or its `--timeout`, where it took 0.2. A rejected client that does not close keeps its place at the relay for 3 s.
