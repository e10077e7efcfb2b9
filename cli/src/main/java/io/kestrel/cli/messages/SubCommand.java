package io.kestrel.cli.messages;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.process.Deadline;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.NumberRange;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.ProgressLine;
import io.kestrel.cli.process.Stdout;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Bookmark;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sub",
        description = "Print the stream.",
        footer = {
            "",
            "As text, each line has the position, time, client, number and escaped payload.",
            "",
            "Examples:",
            "  kestrel sub --from start --to-end",
            "  kestrel sub --from 2027-01-04T09:30:00Z --client 12 --json",
            "  kestrel sub --client 12 --seq 12345 --to-end"
        })
public final class SubCommand implements Runnable {
    private static final Duration LEADER_PATIENCE = Duration.ofSeconds(5);
    private static final Duration SOURCE_PATIENCE = Duration.ofSeconds(15);
    private static final Duration LOOK_AROUND = Duration.ofMillis(200);
    private static final int LOOKS_BEFORE_WARNING = 20;

    @Mixin
    ClientOptions options;

    @Option(
            names = "--from",
            paramLabel = "start|live|POSITION|ISO-TIME",
            description = "Where to start. Default: live.")
    From from;

    @Option(names = "--seq", paramLabel = "N", description = "Start at that sequence number of the one --client.")
    Long seq;

    @Option(
            names = "--after",
            paramLabel = "BOOKMARK",
            description = "Resume after the line with that bookmark, and fail if the stream no longer contains it.")
    String after;

    @Option(
            names = "--bookmarks",
            description =
                    "Give each line a bookmark for --after: as text in place of the position, or in JSON beside it.")
    boolean bookmarks;

    @Option(
            names = "--stream",
            paramLabel = "ID",
            description =
                    "Fail unless the cluster serves that stream, as `status --json` names it. Each `format` founds a new one.")
    String stream;

    @Option(names = "--to", paramLabel = "POSITION|ISO-TIME", description = "Stop just before that.")
    From to;

    @Option(names = "--to-end", description = "Stop at what was committed at the start; exit 1 if no leader can tell.")
    boolean toEnd;

    @Option(names = "--node", paramLabel = "N", description = "Read from that node only.")
    Integer node;

    @Option(
            names = "--relay",
            paramLabel = "HOST:PORT",
            description =
                    "Read from that relay only. As it has no archive, the nodes supply what is too old for it, but only while it is ready.")
    Endpoint relay;

    @Option(
            names = "--client",
            paramLabel = "ID[-ID]",
            description = "Read only those clients' messages, and those of any --topic. Repeatable.")
    List<String> clients = new ArrayList<>();

    @Option(
            names = "--topic",
            paramLabel = "N[-N][,...]",
            description =
                    "Read only the messages with those topics, and those of any --client. Repeatable, up to 10,000 topics or ranges.")
    List<String> topics = new ArrayList<>();

    @Option(
            names = "--events",
            description =
                    "Also print when a gateway has opened, closed or fallen silent, and the times that were asked for.")
    boolean events;

    @Option(
            names = "--via",
            paramLabel = "WAY",
            defaultValue = "auto",
            description = "shm, udp, or auto (the default).")
    Via via;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            description =
                    "How long --to-end waits for a leader (default 5s), and then for each message (15s). Without it, how long to wait for a start.")
    Duration timeout;

    @Mixin
    Output output;

    /** What has been said of the present lack of a source. */
    private final Set<String> toldReasons = new HashSet<>();
    /** A replay can be level over UDP for a moment before it enters shared memory, so only a run of such looks counts. */
    private int levelLooksOverUdp;

    public static From parsePlace(String text) {
        try {
            return switch (text) {
                case "start" -> From.START;
                case "live" -> From.LIVE;
                default ->
                    text.matches("\\d+")
                            ? From.position(Long.parseLong(text))
                            : From.time(OffsetDateTime.parse(text).toInstant());
            };
        } catch (DateTimeException | ArithmeticException | NumberFormatException e) {
            throw new KestrelException(
                    "'" + text + "' is not a place in the stream; write start, live, a position, or a time such as"
                            + " 2027-01-04T09:30:00Z.",
                    e);
        }
    }

    @Override
    public void run() {
        if (From.START.equals(to) || From.LIVE.equals(to)) {
            throw new UsageException("--to takes a position or a time; to stop at the end, use --to-end.");
        }
        if (stream != null && !stream.matches("\\p{XDigit}{16}")) {
            throw new UsageException("Give --stream the 16 hexadecimal digits that `kestrel status --json` shows.");
        }
        From start = seq == null ? Objects.requireNonNullElse(from, From.LIVE) : startAtSeq();
        if (after != null && (stream != null || !start.equals(From.LIVE))) {
            throw new UsageException(
                    "A bookmark names the place and the stream, so leave out --from, --seq and --stream.");
        }
        Bookmark bookmark = after == null ? null : Bookmark.parse(after);
        Subscriber.Options sources = new Subscriber.Options(via, feeds(), relay != null && node == null, filter());
        Host host = Hosts.of(options.cluster(), sources.feeds());
        Stdout out = new Stdout();
        StreamPrinter printer = new StreamPrinter(out, output.json, bookmarks, to);
        boolean endsAtTime = to != null && to.kind() == From.Kind.TIME;
        try (ProgressLine progress = new ProgressLine(true);
                EndTime endTime = endsAtTime ? new EndTime(host, options.cluster(), options.key(), to, sources) : null;
                Network network = host.networks().get();
                Subscriber subscriber = bookmark == null
                        ? new Subscriber(host, network, options.cluster(), options.key(), start, sources)
                        : new Subscriber(host, network, options.cluster(), options.key(), bookmark, sources)) {
            subscriber.keepToStream(stream == null ? StreamId.UNKNOWN : HexFormat.fromHexDigitsToLong(stream));
            if (toEnd) {
                Duration patience = Objects.requireNonNullElse(timeout, LEADER_PATIENCE);
                printer.stopBefore(options.operator().requireLeader(patience).commit());
            }
            follow(network, subscriber, endTime, printer, out, progress);
        } finally {
            out.flush();
        }
    }

    private From startAtSeq() {
        NumberRange range = clients.size() == 1 ? NumberRange.ofClients(clients.getFirst()) : null;
        if (from != null || range == null || range.first() != range.last() || seq < 1) {
            throw new UsageException("--seq takes a number from 1 on, with one --client ID and no --from.");
        }
        return From.seq((int) range.first(), seq);
    }

    private Filter filter() {
        Filter filter = (clients.isEmpty() && topics.isEmpty() ? Filter.ALL : Filter.NONE)
                .or(
                        NumberRange.setOf(topics, NumberRange::ofTopics),
                        NumberRange.setOf(clients, NumberRange::ofClients));
        return events ? filter.withEvents() : filter;
    }

    private List<Long> feeds() {
        List<Long> feeds = new ArrayList<>();
        if (node != null) {
            int id = options.member("--node", node);
            feeds.add(options.cluster().feedAddress(id));
        }
        if (relay != null) {
            feeds.addAll(options.feeds(List.of(relay)));
        }
        return feeds;
    }

    private void follow(
            Network network,
            Subscriber subscriber,
            EndTime endTime,
            StreamPrinter printer,
            Stdout out,
            ProgressLine progress) {
        Duration patience = Objects.requireNonNullElse(timeout, SOURCE_PATIENCE);
        Deadline stalled = new Deadline(patience);
        Deadline admitted = new Deadline(Objects.requireNonNullElse(timeout, LEADER_PATIENCE));
        Deadline lookAround = new Deadline(LOOK_AROUND);
        long reached = -1;
        while (!printer.isDone(subscriber) && !out.isAbandoned()) {
            if (progress.isDue()) {
                printer.show(progress);
            }
            if (printer.poll(subscriber) > 0) {
                continue;
            }
            out.flush();
            if (lookAround.hasPassed() && !out.checkAbandoned()) {
                if (subscriber.isLocated() && subscriber.position() > reached) {
                    reached = subscriber.position();
                    stalled = new Deadline(patience);
                } else {
                    requireHope(subscriber, stalled.hasPassed(), admitted.hasPassed());
                }
                warnIfLiveOverUdp(subscriber);
                tellOfSource(subscriber);
                if (endTime != null) {
                    endTime.look(subscriber, printer);
                }
                lookAround = new Deadline(LOOK_AROUND);
            }
            network.await(subscriber.patienceNs());
        }
    }

    /** A quiet stream is no failure, unless more is known to be in it. Anyone can call a key bad, so that only explains a start that is overdue. */
    private void requireHope(Subscriber subscriber, boolean stalled, boolean startIsOverdue) {
        Rejection rejection = subscriber.rejection().orElse(null);
        boolean hopeless = stalled && (toEnd || !subscriber.isLocated());
        boolean isShutOut = rejection == Rejection.BAD_KEY && startIsOverdue && !subscriber.isLocated();
        if (rejection == Rejection.REVOKED || isShutOut || (hopeless && rejection != null)) {
            throw new KestrelException("A node turned this subscriber away, as " + rejection.advice() + ".");
        }
        boolean hasOtherVersion = startIsOverdue && subscriber.versionMismatch().isPresent();
        if (hopeless || (hasOtherVersion && !subscriber.isLocated())) {
            throw new KestrelException(
                    subscriber
                            .versionMismatch()
                            .or(subscriber::whyNoSharedMemory)
                            .or(subscriber::whyUnsupplied)
                            .orElse(
                                    "No node or relay supplied the stream in time; check `kestrel status`. Without a majority, name a node with --node."));
        }
    }

    private void warnIfLiveOverUdp(Subscriber subscriber) {
        if (via != Via.SHM || levelLooksOverUdp == LOOKS_BEFORE_WARNING) {
            return;
        }
        if (subscriber.via() == Via.SHM || !subscriber.isLocated() || !subscriber.hasSource()) {
            levelLooksOverUdp = 0;
        } else if (subscriber.lagBytes() == 0 && ++levelLooksOverUdp == LOOKS_BEFORE_WARNING) {
            Errors.say("Reading over UDP, as no node or relay on this host shares a current stream with this user.");
        }
    }

    /** A start that finds no source ends in an error instead. */
    private void tellOfSource(Subscriber subscriber) {
        if (subscriber.isLocated() && subscriber.lacksSource() && toldReasons.add(subscriber.whyNoSource())) {
            Errors.say(subscriber.whyNoSource());
        } else if (!subscriber.lacksSource() && !toldReasons.isEmpty()) {
            toldReasons.clear();
            Errors.say("Found a source again.");
        }
    }
}
