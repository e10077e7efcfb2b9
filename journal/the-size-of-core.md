# The size of core: what refactoring could remove, and what the rest is

**Problem.** `core` had 94,999 lines of main source at 900b635e2, against an aim of under 88,000, with each piece of logic written once.
[An earlier attempt](simplifying-the-cold-tier.md) had taken 500 from the cold tier. A review guessed that 1,300 more were plumbing: settings, ways to ask a node, and ways to leave a source.
The rules were no change of behaviour, API, wire or files, and no gain from moving code, joining lines or cutting comments.

**285 lines went, which left 94,714. The aim is missed by 6,714, and we found no refactoring that would reach it.**

## What was kept

| change | lines in `core` |
|---|--:|
| `AbstractWorker` holds the name and the network that the workers each declared. The second spare-file thread no longer has a named class. | -141 |
| Seven classes whose constructors only assigned final fields are records. | -74 |
| `Host` has no constructor that repeats eleven parameters to supply a twelfth. `ImpairedSocket` extends `ForwardingSocket`. Nothing called `Batch.topicBytes`. | -40 |
| `Algorithms` looks up the JDK's ciphers and digests, which eight classes did for themselves. | -20 |
| `ToolClient` has the socket, key, nonce and timer of the three clients that `status`, the members' verbs and the other admin verbs use. | -10 |

The simulator sums up every event of a run in one hash. For seeds 1 to 100, that hash, the virtual time and the counts of rare paths were the same before, after the first step, and after the last.
The other four steps were compared together, and not one by one. The changes in the `os` packages rest on their own tests. Nothing was timed, as no step changes what is done for a message.
One text differs: the error on a JDK that lacks an algorithm now quotes the JDK's own words.

## How we searched

| search | over | found |
|---|---|---|
| runs of five equal lines | all | 59 pairs. Those that we read were lists of parameters, delegations and the workers' two methods. Another 1,513 are alike only in shape. |
| methods of five lines or more with 42% of their runs of four tokens in common, local names aside | all | About 30 pairs, of which three are equal. The longest of those has nine lines. |
| equal statements of over 95 characters in two classes | all | four |
| methods that nothing calls, from the bytecode | all | One that is not public API. About a dozen more serve only tests, and a few only the simulator. |
| constants that nothing uses, and fields that only a constructor reads | all | none |
| classes with only final fields, nearly all straight from the constructor | all | 32. Most of the 25 that stayed own an array or a secret, or derive a field. |
| reading | 41,100 lines in 314 files | what this entry lists |

The reading covered `transport`, the subscribing side of `client`, the settings, the feeds, relays, replays, the link, the proofs, loss acceptance, audits and backups.
**It left out** `archive`, `consensus`, `service`, the cold tier, replication and most of the publishing side, which were being changed at the time. Only the mechanical searches covered those.

## Weighed, and not done

The first two were written and taken back. The other figures are estimates.

| idea | net lines | why not |
|---|--:|---|
| `MeteredSocket` extends `ForwardingSocket` | about -15 | The base would have to leave its `os` package. The audit's load program imports it, and would no longer compile against an earlier build. |
| `ClientCensus` as a record | about -10 | It is public, and its accessors would hand out the node's context, key included. |
| One place that puts a grant in a datagram. **This is the largest piece that is still written several times:** four messages have the same ten fields. | -20 | The generated codecs share no type, and the fields lie at other offsets in each. Writing by offsets would bypass the codecs' handling of older versions, in the code that decides what a key may do. |
| One table of settings | -40 | Each setting is described, parsed and explained once. `SettingsBuilder` is the 205 lines of repetition, and is public API. A table would also change which of two errors is reported first. |
| One score for a reader's source | 0 | `FeedSource.Fitness` is that already. The detectors beside it each measure another thing: silence, a stall and a lag. |
| One vote for segments and ranges | | `DigestVote` and `RangeVote` look parallel, but ask other questions, count silence differently and have two verdicts against five. One class would change behaviour. |
| A class for "at most once in so long" | about 0 | Some 25 places would each save a line or two, and gain an import. |
| A base for the two memories that wrap another | +15 | They forward different methods, on purpose. |
| One loop for the CRC in `Codec` and `Checksum` | -8 | Their chunks differ eightfold, for objects and for small records. |
| One thread for spare files | -35 | The second gains when a reservation is slow: [a p99 of 13 to 56 ms against 540](slow-new-files.md#what-each-change-gains). Both already run one class, so removing it changes behaviour and merges no logic. |

No file was split. The longest has under 500 lines.

**A wrong guess** was that a base class or a helper pays as soon as three classes share something. Its own package line, imports, comments and constructor cost 25 to 65 lines, so two of the five steps barely broke even.
Error Prone 2.42 also crashes on a statement before `super(...)` in a class that can be closed, which cost `ToolClient` eight lines.

## What the lines are

| kind, counted by patterns | lines | share |
|---|--:|--:|
| statements, and the heads of methods and classes | 42,300 | 45% |
| closing braces | 13,100 | 14% |
| blank | 11,400 | 12% |
| comments | 11,300 | 12% |
| fields, and their assignment in constructors | 7,300 | 8% |
| imports and package lines | 6,500 | 7% |
| constants and annotations | 2,900 | 3% |

Merging small classes into large ones would remove imports and constructors, and undo the rule that a class is one idea. We did not count that as a gain.

So the size follows from the features, and 6,700 lines would have to be some of them. That is a decision about the product. These are whole packages, without what their callers would save:

| feature | lines |
|---|--:|
| the cold tier: `archive.cold`, `server.tiering`, `server.ownership` | 9,206 |
| replicated services: `service` | 3,167 |
| scrubbing, seals and the defence against forgers: `server.integrity` | 2,748 |
| `verify`, `expire`, `backup` and `restore`: `server.audit`, `server.backup` | 2,654 |
| accepting a loss: `server.disaster` | 1,932 |
| sharing a narrow link: `server.link` | 1,080 |

The one cut that loses no feature comes with time. Once no release of wire version 8 or file format 1 has to be upgraded from, `PacketMac`, `DigestTag`, `FormatOne`, `Format1` and `Migration` can go. They have 531 lines, and their callers have more.
