# wrong-13: `verify` passed what it had not read, and failed what was sound

**Found by** independent checks of 9013643, in six ways.

| how it showed | cause | fix | test |
|---|---|---|---|
| `--from` with a position from after an accepted loss, or past the end, read nothing and exited 0 | It was taken for an offset, and an empty range passed | It is translated through the history, from the ballot or a feed. A start past the end is an error | `VerifyIT.fromTakesAPosition...` |
| A lost block in the newest stride passed for the log's end | Later batches were looked for only in later strides | The rest of the stride is searched too | `VerifyIT.lostBlock...` |
| An object that was expiring was "damaged or missing" | Expiry deletes the object before its index | It is passed over if a node has recorded its expiry and this host's clock agrees | `ExpiringAuditTest.objectThatExpiryHasHalfDeleted...` |
| A ballot of the first release was "damaged" | `verify` knew one layout | `Identity.inspect` knows each | `VerifyIT.ballotOfTheFirstReleaseIsSound` |
| No start repaired the seal of a recycled segment | Only the scrub doubted seals, and only those of segments on the disk | `Sealer.review` walks the catalog, a block at a time, after a start and then hourly | `VerifyIT.startRepairs...` |
| No start repaired the older slot of a small file | A bad slot was passed over | `Slots.readAndRepair` | the same |

The third came back with the fix for wrong-3, which holds the store's start to the record of expiry: that record was read before the store was listed. It is now read
after (`ExpiringAuditTest.objectsThatExpireBeforeTheStoreFirstAnswers...`).

**Cost.** A write that a power loss tore in the middle looks like a lost block, so `verify --data` now reports it until the node has been started; docs/archive.md
already said so of longer writes. `verify --cluster --from` needs a leader once a loss has been accepted.
