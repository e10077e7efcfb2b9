# Contradictions in the documents

**Found by** an independent check of 9013643, which listed 28 places where the documents, the help and the Javadoc disagreed with each other.

- **The code was wrong**, and has been mended: a publisher could write to more than its own pipe (access-3), an outage of the store could lose a segment (loss-11), a cluster on old copies took messages before it had looked at the
  store (loss-12), a left-over `--accept-loss` acted again (loss-14), a full node stopped (crash-1), and `sub --relay` read from the nodes (wrong-17).
- **The text was wrong or loose**, and now says what the code does: what depends on a wall clock; when Kestrel can tell a loss; what a fenced publisher should do with an unknown message; the default `election_timeout`;
  which positions `verify` prints after a loss, and what it reads from memory; that `expire_by_size` deletes for good; when the store counts as down; where the operator's verbs are run; and that a folder as the cold store
  needs `ReadWritePaths` under systemd.
- **A promise is not yet kept** where the README's known issues say so. Three sentences were at first narrowed to fit their limits: that no safety depends on a clock, that a loss is never silent, and that a resend is always safe. They stand again, and what breaks the first two is listed as loss-24 and loss-25.
- No document names a verb that does not exist.
