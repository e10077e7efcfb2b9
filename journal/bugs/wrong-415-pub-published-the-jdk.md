# wrong-415: `pub` with a closed stdin published a file of the JDK

**Found by** an independent check.

**How it showed.** `kestrel pub <&-` sequenced the lines of `lib/modules`.

**Cause.** The JVM's first file took descriptor 0.

**Fix.** The launcher fills each closed standard descriptor with `/dev/null`, opened the wrong way round, so that its use fails. `pub` then says that it cannot read stdin.
That left `java -jar`, which still published 934,126 lines. So `pub` also refuses a stdin that is the running JDK's `lib/modules`.

**Tests.** `VerbsIT.pubWithAClosedStdinPublishesNothing`, and `...WithoutTheLauncherEither`.

**Cost.** None.
