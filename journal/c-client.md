# The C client: two rings, and the rules of a restart

## The problem

Most gateways and half of all subscribers are C++. A new user who built a venue had only SoupBinTCP for them: a gateway needed two connections,
could give no topic, and received 20,576 empty packets for 400 useful ones. A second implementation of the protocol would drift from the first, as
elections, resending, replay and the cipher take 17,000 lines of the Java client. So the library holds two rings and no protocol, and the host's relay runs the Java client for it.

The aims: 2M messages a second each way for one client, and at most 10 µs over the Java client at p50.

## The region

Each gateway or subscriber has one *region*: a sealed memfd, which the library makes and passes over the relay's Unix socket. That is the inbox which
nodes already use for publishers' pipes, so its defences came free: the file cannot be cut short or have holes punched in it, and has no name that a third process could open.

| part | gateway | subscriber |
|---|---|---|
| a page of counters, each side's on its own cache lines | | |
| the small ring, 1 MiB | first the *hello*; then outcomes | the hello |
| the large ring, 4 MiB | messages to publish | messages, events and notices |

- A record never wraps. Each ring has an overhang as long as the longest record, so there is no padding record, and a payload is one pointer.
- The hello has the key's text, and where to start or whom to resume. The relay copies it before it looks at it.
- The relay reads each length once, checks it, and masks every position. It keeps its own cursors. Nothing else that it reads from a region is more than a hint about that client.
- Each session has its own thread, `Connection` or `Subscriber`, and key. Whatever it throws ends that session alone.

## The rules of a restart

1. **The library has all the state; the relay has none.** A gateway's is its holder and its unanswered messages. A subscriber's is its bookmark.
2. **A region is used once.** To resume, the library marks the old one as moved, and offers a new one. A frozen relay that wakes can write only to memory that nobody reads.
3. **A relay that is merely slow is waited for.** Its *pulse*, a reading of the boot clock, tells the program that it is interrupted. The library moves only if the relay has
   dropped the session, or the socket is another file. A resume puts an `opened` event in the stream, on which an engine cancels orders, so a false one is not harmless.
4. **A resume never opens anew.** The relay asks who holds the ID. If that is the saved holder, or a resumption of it that a dying relay could not report, it resumes by compare-and-set.
   Otherwise it lets the leader say why not. A twin rejoins by compare-and-set too, and only while twins hold the ID. An opening that a relay had begun when it died fails, and is not repeated.
5. **The relay reports only final outcomes.** The Java client keeps a message that it calls *unknown*, and that copy would die with the relay. So the relay answers nothing, and goes back to that
   record (go-back-N). The library keeps each message until it has a final outcome, and calls it unknown by its own clock. A restart is then the same path: start at the first unanswered record.
6. **Presence follows the program.** The relay polls a gateway's connection only for 100 ms after the program last polled. After twice `gateway_timeout` it drops the session without a word to the cluster.
   That is all that it does about a dead program. One that was only paused resumes at its next poll.
7. **The library judges staleness.** Each entry carries the boot time of its commit, so time in the ring counts.

## Each client is held to its own key

A publisher's key is checked by the leader, and a limited reader's by its source. But a Java subscriber whose key *says* that it may read everything maps the relay's memory, and nobody checks that key:
the folder's permissions are its guard. Run for a C program, that would let a made-up key file read the stream. So such a session reads only while a node has answered that key's status inquiry in the last 15 s,
and it asks the relay's list of revocations before it copies any message beyond the last position that it asked about.
