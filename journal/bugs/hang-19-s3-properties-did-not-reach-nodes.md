# hang-19: S3 settings that were given as Java properties did not reach a node's client

**Found by** an independent check of 9013643.

**How it showed.** With `-Daws.accessKeyId=...` in `KESTREL_JAVA_OPTS`, `format` and `verify` reached the store. The nodes uploaded nothing, and refused publishes once their disks were full.

**Cause.** A node runs its S3 client in a child process, which was started with a fixed list of flags.

**Fix.** The node passes on its `aws.*`, `http.*`, `https.*` `socks*`, `java.net.*` and `javax.net.*` properties, over the child's stdin so that no secret is on a command line.

A check of that fix found that `java.io.tmpdir`, the remedy for [crash-5](crash-5-zstd-could-not-load.md), did not reach the child either. It is now on its command line.

Two more came from reading. With `cold_endpoint`, a region in `~/.aws/config` was ignored. And the child inherited a debugger's or JMX's port from `JAVA_TOOL_OPTIONS`, and so could not start; such flags are now left out.
`S3AnswersIT.regionOfTheProfile...` and `debuggersPort...` show those.

**Tests.** `AgentStoreIT.agentUsesTheNodesTemporaryFolder`, and `S3AnswersIT.credentialsThatAreGivenAsPropertiesReachANodesClient` and `socksProxyThatIsGiven...`. **Cost.** None.
