# other-290: a key for a topic of 19 digits opened nothing

**Found by** an independent check of 2467017b.

**How it showed.** `key add` succeeded, and no node accepted the key.

**Cause.** The TOML parser gives only the last ten digits of such an integer.

**Fix.** `Toml` hands the parser every such value as text. That covers settings too, and mends the key files that exist, which writing the number in quotes would not.

**Test.** `OperatorFileTest.topicsOfNineteenDigitsReadBackAsTheyWereWritten`.

**Cost.** None.
