# wrong-1314: `Kestrel.resume` of a twin's holder was told that it was fenced

**Found by** an independent check.

**How it showed.** A twin saved its holder and exited. The next process resumed it, and ended as `FENCED`, though nobody had opened the client ID.

**Cause.** `Kestrel.resume` always opened a lone gateway. Only `Connection.resume` looked at the holder's kind.

**Fix.** Both join the twins, by one method. A SoupBinTCP login still resumes only a lone gateway.

**Test.** `ClientIT.twinsHolderIsResumedAsATwin`.

**Cost.** None.
