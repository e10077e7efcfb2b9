package io.kestrel.service;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/**
 * One copy of a {@link Service}, for a caller that has a thread of its own to poll it. Most programs use {@link ServiceRunner} instead.
 *
 * <p>A copy reads the inputs and the service's outputs with a subscriber each, and compares every output with its own. Two subscribers keep its memory bounded, even
 * where the outputs were written hours after their inputs. Once {@linkplain #promote promoted}, it also publishes what is missing, as one of the client ID's twins,
 * on a second thread that it takes from the inputs' host.
 */
public final class ServiceCopy implements Worker, AutoCloseable {
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /**
     * After a handler of this long, no input is taken until its outputs are in the stream, or for this long again. The
     * outputs' reader, for which they may wait, can have lost its session meanwhile, and making another takes several polls.
     */
    private static final long SLOW_HANDLER_NS = TimeUnit.SECONDS.toNanos(1);

    /** A cluster, and the means to reach it. */
    public record Access(Host host, Cluster cluster, Key key) {
        Subscriber subscribe(Network network, From from, Filter filter) {
            return new Subscriber(host, network, cluster, key, from, Subscriber.Options.DEFAULTS.with(filter));
        }

        Connection connect(Network network) {
            return new Connection(host, network, cluster, key, Connection.Options.DEFAULTS);
        }
    }

    /**
     * What all copies of a service have in common.
     *
     * @param inputs its host's network must reach both clusters
     * @param outputs the same object as {@code inputs}, unless the outputs go to another cluster
     * @param client the service's client ID, which nothing else may use in either cluster
     * @param firstPosition where the service's first input is
     */
    public record Setup(Access inputs, Access outputs, int client, long firstPosition, Path snapshots) {
        /** How long both clusters keep a message. */
        long retentionNs() {
            return Math.min(
                    inputs.cluster.settings().retentionNs(),
                    outputs.cluster.settings().retentionNs());
        }
    }

    private final Setup setup;
    private final int version;
    private final Consumer<String> alerts;
    private final LastingTrouble cannotRead;
    private final LastingTrouble cannotPublish;
    private final SnapshotFolder snapshots;
    private final SnapshotFolder.Mark start;
    private final Optional<Bookmark> startBookmark;
    private final OutputMatcher matcher;
    private final InputDispatcher dispatcher;
    private final Network network;
    private final CopyReader inputReader;
    private final CopyReader outputReader;
    private final Subscriber inputs;
    private final Subscriber outputs;
    private final EarlierOutputs earlierOutputs;

    private volatile boolean isPromoted;
    private final AtomicLong matchedOutputs = new AtomicLong();
    private final AtomicLong position = new AtomicLong();
    private final AtomicLong agreedPosition = new AtomicLong();
    private volatile long startTimeNs;

    /** Null until promoted. */
    private CopyPublisher publisher;

    /** Null unless outputs are wanted early. */
    private Consumer<EarlyOutputs> earlyHandler;
    /** Null until the first is handed over. */
    private EarlyOutputs early;

    /** While the outputs of a slow handler are awaited: until when. Otherwise {@link Long#MIN_VALUE}. */
    private long restUntilNs = Long.MIN_VALUE;

    private long snapshotGapNs = Long.MAX_VALUE;
    private long snapshotNs;
    private SnapshotRetention retention;
    /** A saved state that waits for its outputs to be matched, or null. No input is handled meanwhile. */
    private Path draft;

    /**
     * Loads the newest snapshot into the service, which must be new. The copy only compares until it is promoted.
     *
     * @param alerts takes a sentence for the operator about each snapshot that cannot be read or written, a handler that has thrown, and a long lack of a source
     */
    public ServiceCopy(Setup setup, Service service, Consumer<String> alerts) {
        this.setup = setup;
        this.version = service.version();
        this.alerts = alerts;
        this.cannotRead = new LastingTrouble(setup.inputs.host.clock());
        this.cannotPublish = new LastingTrouble(setup.inputs.host.clock());
        this.snapshots = new SnapshotFolder(setup.snapshots, setup.client);
        this.matcher = new OutputMatcher(setup.client);
        this.dispatcher = new InputDispatcher(
                service,
                setup.inputs.host.ticks().get(),
                setup.client,
                matcher.computed,
                setup.outputs.cluster.settings().geometry().maxPayloadBytes(),
                this::handOver);
        if (!setup.inputs.key.grant().mayReadEverything()) {
            throw new KestrelException(
                    "A service's key must read the whole stream; " + adviceOnKey(setup.client) + ".");
        }
        this.start = load();
        this.startBookmark = loadBookmark();
        matcher.startAfter(start.outputs());
        matchedOutputs.set(start.outputs());
        position.set(start.input().position());
        this.startTimeNs = start.timeNs();
        this.network = setup.inputs.host.networks().get();
        try {
            this.inputReader = new CopyReader(
                    setup.inputs, network, start.input(), service.inputs().withEvents());
            this.outputReader = new CopyReader(setup.outputs, network, start.output(), Filter.client(setup.client));
            this.inputs = inputReader.subscriber;
            this.outputs = outputReader.subscriber;
            this.earlierOutputs = new EarlierOutputs(setup, network, matcher);
        } catch (RuntimeException e) {
            network.close();
            throw e;
        }
    }

    /** Any thread: from now on the copy publishes too. It throws, and the copy goes on comparing, unless its keys allow that. */
    public void promote() {
        if (!setup.inputs.key.grant().mayPublishAs(setup.client)
                || !setup.outputs.key.grant().mayPublishAs(setup.client)) {
            throw Twin.cannotPublish(
                    setup.client, "a key of its own may not use that client ID; " + adviceOnKey(setup.client));
        }
        isPromoted = true;
    }

    /** Before the first poll. The copy stands still while it saves, so ask this of one that nobody waits for. */
    public void snapshotEvery(Duration gap) {
        snapshotEvery(gap, new SnapshotRetention(setup.retentionNs()));
    }

    void snapshotEvery(Duration gap, SnapshotRetention kept) {
        retention = kept;
        snapshotGapNs = TimeUnit.NANOSECONDS.convert(gap);
        snapshotNs = setup.inputs.host.clock().nanoTime();
    }

    /** Before the first poll: as {@link ServiceRunner.Builder#keepOutputsOfLostInputs}. */
    public void keepOutputsOfLostInputs(long historyStart) {
        matcher.acceptedHistoryStart = historyStart;
    }

    /** Before the first poll: as {@link ServiceRunner.Builder#handOutputsTo}. */
    public void handOutputsTo(Consumer<EarlyOutputs> handler) {
        earlyHandler = handler;
    }

    /** Any thread: every input before this position has been handled. */
    public long position() {
        return position.get();
    }

    /** Any thread: for every input before this position, the stream has all the outputs that this copy worked out. */
    public long agreedPosition() {
        return agreedPosition.get();
    }

    /** Any thread: how many of the service's outputs are in the stream and agree with this copy, counting those before its snapshot. */
    public long matchedOutputs() {
        return matchedOutputs.get();
    }

    @Override
    public String name() {
        return "service-" + setup.client;
    }

    @Override
    public Network network() {
        return network;
    }

    /**
     * After an exception, the copy can only be closed.
     *
     * @throws DivergenceException if this copy differs from the stream
     * @throws KestrelException if it cannot go on reading or publishing
     */
    @Override
    public int doWork() {
        try {
            return cycle();
        } catch (Throwable failure) {
            if (publisher != null) {
                publisher.stop();
            }
            throw failure;
        }
    }

    private int cycle() {
        if (restUntilNs != Long.MIN_VALUE
                && (matcher.computed.isEmpty() || setup.inputs.host.clock().nanoTime() >= restUntilNs)) {
            restUntilNs = Long.MIN_VALUE;
        }
        // Offering comes before reading the outputs, which would only delay a new one.
        int work = wantsInputs() ? pollInputs() : inputReader.pause();
        long handledEnd = handledEnd();
        matcher.match(handledEnd, inputs.historyStart());
        boolean precedesLoss = inputReader.hasSeenLoss() || outputReader.hasSeenLoss();
        work += isPromoted ? publish(precedesLoss) : 0;
        work += wantsOutputs() ? outputReader.poll(matcher) : outputReader.pause();
        work += earlierOutputs.poll(outputs);
        Subscriber reader = wantsOutputs() && outputs.lacksSource() ? outputs : inputs;
        if (cannotRead.needsAlert(reader.lacksSource())) {
            alerts.accept("Service " + setup.client + " cannot read. " + reader.whyNoSource());
        }
        matcher.match(handledEnd, inputs.historyStart());
        if (startTimeNs == 0 && dispatcher.timeNs() != 0) {
            startTimeNs = dispatcher.timeNs();
        }
        position.setRelease(handledEnd);
        matchedOutputs.setRelease(matcher.matched());
        agreedPosition.setRelease(
                matcher.computed.isEmpty() ? handledEnd : matcher.computed.position(matcher.computed.head()));
        // The inputs before one that fails keep their outputs, which no restart could publish either if this did not
        // wait.
        if (!isPromoted || matcher.computed.isEmpty()) {
            dispatcher.throwIfFailed();
        }
        if (snapshotGapNs != Long.MAX_VALUE && !dispatcher.hasFailed() && inputs.isLocated() && outputs.isLocated()) {
            snapshotIfDue();
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return Math.min(
                wantsInputs() ? inputs.patienceNs() : MAX_SLEEP_NS,
                wantsOutputs() ? outputs.patienceNs() : MAX_SLEEP_NS);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(publisher, earlierOutputs, inputs, outputs, network);
        if (draft != null) {
            IoUtil.delete(draft.toFile(), true);
        }
    }

    /** Any thread: the time of the snapshot or the input with which this copy started, or 0 if it has had neither. */
    long startTimeNs() {
        return startTimeNs;
    }

    SnapshotFolder.Mark start() {
        return start;
    }

    /** Of the last input before the snapshot with which this copy started. */
    Optional<Bookmark> startBookmark() {
        return startBookmark;
    }

    private static String adviceOnKey(int client) {
        return "make one with `kestrel key add --role publish-subscribe --client " + client
                + " --read all --write all`";
    }

    private boolean wantsInputs() {
        return draft == null && restUntilNs == Long.MIN_VALUE && dispatcher.wantsInputs();
    }

    private boolean wantsOutputs() {
        return !matcher.observed.isFull();
    }

    private int pollInputs() {
        dispatcher.beginPoll();
        try {
            return inputReader.poll(dispatcher);
        } catch (InputDispatcher.Pause _) {
            if (isPromoted && dispatcher.pollNs() >= SLOW_HANDLER_NS) {
                restUntilNs = setup.inputs.host.clock().nanoTime() + SLOW_HANDLER_NS;
            }
            if (dispatcher.hasFailed() && isPromoted) {
                alerts.accept(
                        "Service " + setup.client() + " has thrown on the input at position " + dispatcher.position()
                                + ", and stops once its earlier outputs are in the stream; mend its handler.");
            }
            return 1;
        }
    }

    private long handledEnd() {
        if (dispatcher.hasFailed()) {
            return dispatcher.position();
        }
        return inputs.isLocated() ? inputs.position() : position.getPlain();
    }

    private int publish(boolean precedesLoss) {
        if (precedesLoss) {
            throw Twin.cannotPublish(setup.client, Failure.LOST);
        }
        if (publisher == null || publisher.isMisnumbered()) {
            CloseHelper.close(publisher);
            publisher = new CopyPublisher(setup, network, matcher, dispatcher);
        }
        handOver();
        if (cannotPublish.needsAlert(publisher.isStuck(inputs, wantsInputs(), outputs))) {
            alerts.accept("Service " + setup.client + " cannot publish: " + publisher.whyStuck() + ".");
        }
        return publisher.poll(inputs, outputs, dispatcher.timers.firstNs());
    }

    /** Nothing is handed over while the stream has an output that this copy has yet to compare. */
    private void handOver() {
        if (earlyHandler == null || publisher == null || !matcher.observed.isEmpty()) {
            return;
        }
        if (early == null && publisher.hasCaughtUp() && inputs.isLocated() && outputs.isLocated()) {
            early = new EarlyOutputs(
                    matcher.computed,
                    new EarlyOutputs.Origin(setup.client, outputs.historyStart(), inputs.historyStart()));
        }
        if (early != null && early.skipThrough(matcher.matched(), matcher.kept)) {
            earlyHandler.accept(early);
        }
    }

    /** A snapshot counts only once its outputs are in the stream, because a copy that starts from it never makes them again. */
    private void snapshotIfDue() {
        long nowNs = setup.inputs.host.clock().nanoTime();
        try {
            if (draft == null && nowNs - snapshotNs >= snapshotGapNs) {
                snapshotNs = nowNs;
                draft = snapshots.writeDraft(dispatcher);
            }
            if (draft != null && matcher.computed.isEmpty()) {
                SnapshotFolder.Mark mark = mark();
                saveBookmark(mark);
                Path whole = draft;
                draft = null;
                snapshots.complete(whole, mark);
                snapshots.prune(mark, retention);
                snapshotNs = setup.inputs.host.clock().nanoTime();
            }
        } catch (IOException e) {
            alerts.accept("Service " + setup.client + " cannot write a snapshot in " + snapshots + " (" + e
                    + "); check that folder.");
        }
    }

    /** If this fails, the draft is given up, as after any other failure to write. */
    private void saveBookmark(SnapshotFolder.Mark mark) throws IOException {
        try {
            snapshots.saveBookmark(mark, inputs.bookmark().or(this::startBookmark));
        } catch (IOException e) {
            IoUtil.delete(draft.toFile(), true);
            draft = null;
            throw e;
        }
    }

    private Optional<Bookmark> loadBookmark() {
        try {
            return snapshots.bookmarkOf(start);
        } catch (IOException e) {
            alerts.accept("Service " + setup.client + " starts without checking its snapshot against the stream (" + e
                    + ").");
            return Optional.empty();
        }
    }

    private SnapshotFolder.Mark mark() {
        OutputQueue later = matcher.observed;
        boolean isLevel = inputs.hasSource() && inputs.lagBytes() == 0;
        return new SnapshotFolder.Mark(
                version,
                new SnapshotFolder.Place(inputs.streamId(), inputs.position()),
                new SnapshotFolder.Place(
                        outputs.streamId(), later.isEmpty() ? outputs.position() : later.position(later.head())),
                matcher.matched(),
                isLevel ? setup.inputs.host.wallClock().nanoTime() : Math.max(startTimeNs, dispatcher.timeNs()));
    }

    private SnapshotFolder.Mark load() {
        SnapshotFolder.Place first = new SnapshotFolder.Place(StreamId.UNKNOWN, setup.firstPosition);
        SnapshotFolder.Place firstOutput = setup.inputs.equals(setup.outputs) ? first : SnapshotFolder.Place.OLDEST;
        try {
            return snapshots
                    .loadNewest(dispatcher, version, alerts)
                    .orElse(new SnapshotFolder.Mark(version, first, firstOutput, 0, 0));
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot load a snapshot from " + snapshots + " (" + e
                            + "); check that folder, and that load reads what save writes.",
                    e);
        }
    }
}
