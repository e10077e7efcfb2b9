# hang-7: a search never ended

**Found by** independent checks of 9013643.

**How it showed.** A start at a time or position waited for ever: through a relay, near a hole in the store, or past the end of a moving stream.

**Cause.** A search began again with each change of source, and went back to one that could not answer. Bisection stopped at a hole. The end was compared with the leader's newest commit position,
which a source that trails never reaches.

**Fix.** A search keeps its ID, and asks every source before it asks one again. Bisection gallops past holes, and a start inside one gets an error. The end is compared with the leader's first answer.

**Tests.** `MissingOrExpiredTest`, `CurrentSourceTest`.
