# Feeds: one client's messages by its own numbers

**The problem.** A stock ITCH handler died at the first packet of a SoupBinTCP session. The session numbers the whole stream, so under a key for one symbol 289,530 of 300,068 packets
were empty, and a service's outputs had 8 bytes too many. A topic has no numbers of its own, and counting them would need state in the nodes. A client ID has: its sequence numbers, which the cluster already keeps free of gaps.

## One reader for both protocols

`FeedReader` checks that numbers are consecutive, that messages are neither empty nor too long, and that the history is the one in which the session began. The protocols only frame what it hands over.

- **Any new history ends the session,** even if the feed lost nothing. A subscriber that held nothing of the lost part carries on by itself, but another receiver of the same session may hold a lost number.
- **The name** needs 31 bits for the client ID, so that a login with the name alone finds its feed. Nine letters and digits leave 22.6 bits for a hash of the stream and the history. The first letter is one with which no publisher's or reader's name starts.
- **The trailer** is stripped only on request, by `--strip-trailer` or a session `R12`. Nothing in a message says that a service wrote it, so a default would cut 8 bytes from other clients' messages.
- **A blank session** already means the whole stream, and saved numbers depend on that. So a key for one client does not turn it into a feed; `--soup-client` does.

## Finding the last number

A login for "the next to come" must be told its number at once. `Kestrel.holder` knows it but needs a publishing key, and `kestrel clients` needs an operator's.

| option | verdict |
|---|---|
| Wait for the next live message | A quiet feed never answers. It is kept as a shortcut, as it answers at once on a busy one. |
| Read the feed from its start | Takes as long as the archive is. |
| Have the nodes answer a seek past the end with the last number | One round trip, and the best for users, but a new field and more code in the nodes, which this work was not to have. |
| Search with `From.seq` (chosen, and since [hang-1077](bugs/hang-1077-a-quiet-feed-needed-the-cold-store.md) used only with nodes of 0.3.0) | Steps of 64 times, then a bisection. The core gained only a type for the exception that says "not yet". |

On an overloaded host, with a quiet feed of 3M messages, a login took 19 to 48 ms at a kept number, 0.3 s at the next to come, and 0.9 to 1.5 s with the search. A replay to a Python script ran at 1.08M messages a second.
