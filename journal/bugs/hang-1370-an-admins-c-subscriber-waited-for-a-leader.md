# hang-1370: without a majority, an admin's C subscriber could not start

**Found by** [an independent check](../check-of-the-upgrade-keys-and-feeds.md) of the fix of [access-1042](access-1042-a-home-made-key-read-through-c.md). Release 0.3.0 does not have it.

**How it showed.** With two of three nodes down, `kestrel sub` read the committed messages with `operator.key`. A C subscriber with that key timed out, and was told "No node accepts this key, or none answers", though a node answered and the key was good.

**Cause.** A relay did not poll such a subscriber until a node had proved its key, and a node that is out of touch proves none. The fix of access-1042 had counted that wait as the same as over UDP, but there an admin's key is exempt.

**Fix.** An admin's key that has not been proved two seconds after its session began reads over UDP instead. The proof guards only the relay's memory, and over UDP the source checks the key. The sentence now speaks of a node "that is in touch with a leader".

| option | verdict |
|---|---|
| Let a node that is out of touch prove an admin's key | Such a node may have an old key itself, and its word would open the memory of a relay that is current. |
| Turn every unproved key to UDP | Each subscriber that started in an outage would stay off shared memory, and no node would serve it any sooner. |
| **Turn only an admin's key to UDP** | Chosen. |

**Test.** `CClientIT.onlyAnAdminsKeyStartsToReadWithoutAMajority`. `homeMadeKeyReadsNothing...` now also tries a home-made key that calls itself an admin's.

**Cost.** That session stays on UDP until it is opened again or resumes.
