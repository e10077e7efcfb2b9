# The test kit

**Problem.** In an independent trial a service could not be unit-tested. `Message` had no public constructor, so a JUnit test had to start `kestrel dev`, and took 14 s.

**Decision.** `ServiceTester` makes up the stream, and passes it through the real `InputDispatcher`. It stands in only for the subscriber's filter and the leader's events of time.
The example's two test classes took 0.2 and 0.5 s under Maven, with class loading. One of those tests has 500 orders and as many snapshots.

| option, none of them built | why not |
|---|---|
| A `Context` of the kit's own | Timers, trailers and limits would be written twice, and could drift. Chaos does that on purpose, to judge the library. |
| The kit's classes in the library's package | It needs no `OfflineCopy` and no `Message.of`, but a package that is split over two jars fails on the module path. |
| A real copy on the simulator | It covers everything, but publishes the server and the simulator, and a user's test would have to wait for elections. |
| One snapshot, halfway | A field that `save` forgets is found only if it is set at that point. Restarting before every input finds it wherever it matters. |
| Comparing snapshots' bytes | A hash map may be written in another order after a load, with no harm. |
| Nodes inside the test's JVM | They need the launcher's flags, and cannot be killed. `TestCluster` uses the harness of the bench and chaos, which is now published too. |
| A JUnit extension | `AutoCloseable` does the same under `@AutoClose`, and needs no dependency. |

**A trial.** A new Maven project used only the release's repository and script. Its test started a cluster, killed the leader and got a service's answer in 4.7 s.

**A mistake.** The kit's own test with real processes first had a name that began with the word Test. Surefire takes every such class, and so ran it without a launcher.
