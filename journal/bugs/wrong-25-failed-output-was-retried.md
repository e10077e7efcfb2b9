# wrong-25: a failure to write the output was taken for a lost connection

**Found by** an independent check of 20dc3a8.

**How it showed.** When its output failed, `publish.py` logged in again every second, and fenced its successor. `subscribe.py` printed one message six times.

**Cause.** Both printed inside the `try` that reconnects on any `OSError`. `sub` had a like mistake: after a write that failed half way, it flushed the same buffer again.

**Fix.** All three stop at the first failure, and the scripts say where they had got to. `subscribe.py` also shows the relay's notices, and no longer takes the last of them for an error.

**Test.** `SoupBinTcpIT.aPythonExampleWhoseOutputFailsStopsInsteadOfLoggingInAgain`, and `StdoutTest`.

**Cost.** None.
