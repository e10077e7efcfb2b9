# other-888: a replay whose long datagrams vanished was never told

**Found by** an independent check, on real processes.

**How it showed.** Over a path that dropped long datagrams, a replay had read nothing after 30 s, with no notice. The first fix of other-888 had covered only live readers.

**Cause.** A replay may rightly wait for a cold store, so it counted as served while offers came. So did a search.

**Fix.** Both are told after `behind_after`, since it is true either way that nothing comes. For a replay, any bytes that arrive end the wait, as a long batch may take seconds on a thin link. The wait for a sweep is not counted, as that has its own deadlines. It costs a notice during a slow read of the cold store.

**Test.** `UnservedReaderTest.replayThatHearsOfMessagesButGetsNoneIsTold`. It failed before the fix.
