# access-253: a `publish-subscribe` key for one client read every client's messages

**Found by** an independent check of 2467017b.

**How it showed.** `key add --role publish-subscribe --client 12` made a key that read the whole stream.

**Cause.** `--client` limited only publishing, and the default for reading was the wide one.

**Fix.** The command is refused unless it says what may be read, with `--read own`, `--read all` or `--topic`.

**Test.** `KeyChangesIT.keyForBothDirectionsMustSayWhatItMayRead`.

**Cost.** Scripts that make a service's key need `--read all`. Keys that exist keep their rights.

**Not taken.** With a narrow default, a service would silently miss its inputs.
