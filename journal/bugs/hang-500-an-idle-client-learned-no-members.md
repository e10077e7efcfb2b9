# hang-500: a client with nothing open learned no members

**Found by** the fix of [hang-266](hang-266-a-program-forgot-the-members.md), which left it.

**How it showed.** A `Kestrel` that had no gateway or subscription while every founder was replaced found no node afterwards.

**Cause.** Lists travelled only in sessions.

**Fix.** `MemberWatch` asks the nodes every 3 s while the client has nothing open. It keeps the list only if a confirmed leader has answered, and forgets it if the stream has changed.

**Test.** The idle client in `MembersIT.clusterGrowsToSixVotersAndLosesEveryFounderWhileItsClientsRunOn`.

**Cost.** One thread in a program, and those inquiries. A move that takes under 3 s is missed. The polling API has no thread, so there a program must still keep something open.
