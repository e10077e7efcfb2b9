# An independent check of the manual

Can a newcomer use Kestrel from its manual? The check did five tasks on real processes, knowing only the README, the pages directly under `docs/`, and `kestrel --help`. It also read `examples/java.args`, as the manual says to, and listed the jar's classes when it was stopped. It read the changelog and the internals only just before the last raise of task 5.

Each task ran once, at e37dac93, on one busy host over loopback, with `segment = "1MiB"`, one lane, no spinning and an `election_timeout` of 500 ms. The nodes were started by hand, so the steps for systemd and for separate hosts were not tried. Nor was a cold tier.

## The tasks

All five were completed, and none showed a bug in the product.

| task | result |
|---|---|
| 1. Found a cluster, and give a broker a limited key. | A key with `--read own` read its own four messages of six. It was refused another broker's topic, client ID and messages. |
| 2. Write a gateway and a subscriber in Java. | With two nodes frozen for 7 s, one message was *unknown*, and its retry was sequenced as a duplicate. The subscriber was killed after 3,628 messages, and resumed from its bookmark at the next. |
| 3. Replace a node with a new member, while one gateway publishes. | The node that was removed was the leader. No outcome was unknown or refused. Up to the next task's loss, the subscriber had all 10,810 messages, each once, at the positions that the gateway was told. |
| 4. Back up, lose every disk, and restore. | The voters were 0, 2 and 3 by then. The backup's 9,954 messages came back with the same positions and bytes, and `verify` bore out its head. A revoked key stayed revoked. The gateway ended as `LOST`, and the subscriber was told of the loss. |
| 5. Upgrade a running cluster of 0.2.0. | 11,635 messages were sequenced across the restarts and both raises, and none was unknown or refused. The last raise was refused while an older client was listed, and older programs were turned away after it. The datagrams themselves were not inspected. |

## What stopped or misled it

| task | effect | what the manual did | what it says now |
|---|---|---|---|
| 2 | stopped | It named none of the client's packages. `io.kestrel.client.*` was a good guess for all but `From`, which had to be looked up in the jar. | The set-up names both packages. |
| 2 | stopped | It said to take `bookmark()` and save "its `toString()`". That is an `Optional`, so the code compiled, ran, and saved `Optional[...]`, which failed only at the restart. | It names the type, and says `orElseThrow().toString()`. |
| 5 | misled | The runbook's steps ended at the raise. A broker's old key then wrote another broker's topic. Only the changelog, to which the runbook does point, and `key list` warned of that. | A seventh step replaces those keys. |
| 5 | left in doubt | The steps never mentioned encryption, and no command says that it is in force. | Step 6 says which output means that. |
| 5 | left in doubt | The raise was refused for an older client that had been ended some seconds before. | Step 5 says that one stays listed for 10 s. |
| 4 | misled | After the restore, `status` showed position 791,243,340,544,464, and `verify` vouched for "0 to 3045840", as if it had skipped the new history. Only `verify --help` explained that. | "After the loss" says that those are offsets. |
| 4 | left in doubt | The restore had no step that checks its result, and `verify` printed an earlier head than the one it was given. | A last step verifies, and "Verify" says which head is printed. |
| 3 | misled | A healthy standby was to have nothing in the last column of `status`, and several procedures wait for that. It always shows its lag there. | The lag is excepted. |
| 3 | slowed | It told how to replace only a dead host. | "Grow, shrink or move" has a running node's case. |
| 1 | slowed | No example used a limited key with `pub` or `sub`. That `--read own` hides what others address to the broker showed only by comparing two rows of a table. | "Keys" has an example, and says so. |

These words were used and not defined: *credit*, *drop copy*, *level* and *term buffer*, which are now in the glossary, and the column *durable*, which the runbook now explains.

The check made one wrong guess of its own: it ran its subscriber on the client of 0.2.0, which has no bookmarks.

## What was not changed

A line in `status` that says whether encryption is mandatory would answer task 5 better than a sentence in the runbook. `Optional` is the right type for `bookmark()`, and `Bookmark.parse` refused the wrong text with a clear message.
