# wrong-1014: a rightful resume failed when its answer was lost

**Found by** an independent check.

**How it showed.** With `publish_relay`, a connection moves to the relay just when a new program resumes. In 3 or 4 starts of 20 a resume ended as `OPEN_AGAIN`, and had spent its holder.

**Cause.** The leader recognised a repeated opening only if it resumed nothing, as two resumes could have one token.

**Fix.** [A resume's token has a nonce](../a-resume-has-an-identity.md), so the repeat is answered as the first was, by any later leader too. Twins that may have won go on from the twins that have the ID.

**Test.** `ResumeTest.resumeWhoseAnswerIsLostOpensWithOneFence`.

**Cost.** A resume that was resent and has lost takes two more round trips to learn that.
