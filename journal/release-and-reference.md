# The tarball, the generated reference, and names for keys

An independent check tried the product as a new user would. 76 of the 146 links in the tarball's pages were dead. It had no Java example,
client artifact, Javadoc or version, and nothing said whose key an ID was, or who had fenced a gateway.

## The tarball

| way to mend the links | verdict |
|---|---|
| Rewrite them to web addresses at build time. | The project has no public address, and a venue's hosts are often offline. |
| Ship the whole checkout (8 MB). | The launcher would run `lib/kestrel.jar` and ignore edits to the sources beside it. |
| Ship what the pages link to, at its own path. | Chosen. Most of it is the journal (1.7 MB) and `verification/` (0.5 MB), before compression; the tarball is 22 MB. |

`ReleaseIT` unpacks the tarball, checks every link, and runs the four Java and two Python examples against a `dev` cluster there.
`examples/java.args` names both the release's jar and the checkout's, so one command works in either. The guide's listings are cut from those examples, and
`DocumentsTest` holds them to that. Two things were tried once, and are in no test: `demo` from the tarball, and a Maven project that had only the tarball's `maven/` for Kestrel.

What each step adds to a full build, from single runs on four shared cores:

| step | seconds |
|---|---|
| a Javadoc jar for each of `log`, `transport` and `client` (dropped) | 4.6 + 3.3 + 3.9, one after another |
| one Javadoc jar, with the four types that the API takes from the other two | 4.0; its pages also link to each other, which the three jars' could not |
| three sources jars | 0.4 |
| the list of licences | 1.2 |
| `ReferenceIT`, which runs beside other classes | 8.3 |
| in `ReleaseIT`, likewise: links and contents | 0.8; its `dev` cluster with all six examples takes 14 |

The launcher's build binds none of these to a phase. It used to load the assembly plugin only to skip it.

Notices come from the libraries' own POMs and jars, so a new dependency needs no edit, and one that names no licence fails the build. Agrona, picocli, reactive-streams and zstd-jni
carry no licence text in their jars, so the list gives only their licences' names and their addresses. Whoever passes the tarball on should add the BSD notices of zstd-jni and zstd.

## The reference

The hand-written tables had 11 of 29 settings, and 3 of some 90 metrics.

- A setting's name, default and limits come from the parser: `SettingsTable` notes each limit as it applies it. Only the meaning is written by hand, and a setting without one fails `ReferenceIT`.
  The Javadoc of `Settings` would not do, as its names and units are not the file's.
- Defaults that depend on the number of cores are computed for 1 to 128 cores, so the page is the same on any machine.
- Metrics come from a scrape of three real nodes and a relay. Reading `Counter` would have needed no processes, but would miss the gauges, labels and histograms that are added elsewhere.

## Names for keys

| where to keep the name | verdict |
|---|---|
| in the grant | Nodes could log it, but it would change how keys are derived, and lengthen every handshake. |
| in a record of the log | `key add` works with no cluster running, and would stop doing so. Every checkpoint would carry the names. |
| in a file beside the cluster file | Chosen. `revoked-keys` is there already. The cost is that logs show IDs, and `key list` knows only what was done from that folder. |

`revoked-keys` is written before the request leaves, so it cannot show that a key *is* revoked. The list says `revoked` only after the commit, and `revoking` until then.
A name that two keys have had is refused by `key revoke`, even if one is revoked: a repeated command would otherwise revoke the replacement.

The leader logs a fence or a revocation as it appends the record. Logging at the commit, on every node, would be exact, but a revocation's record does not say which key asked.
A client ID's first opening and a twin's joining fence nobody, and are not logged. Any publisher can cause fences, so a token bucket limits their lines.
