package io.kestrel.outputs;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.LostException;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.service.EarlyOutputs;
import io.kestrel.service.ServiceCopy;
import io.kestrel.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.NanoClock;

/**
 * Gives a gateway each of a service's outputs once and in order. An output comes <em>early</em> from a copy in the same process, one commit after its
 * input; or from the log, if that has it first. So the copy may fall behind, stop or be replaced at a cost only in time. Every early output is later
 * compared with the log's.
 *
 * <pre>{@code
 * ServiceRunner.Builder engine = ServiceRunner.builder(clusterFile, keyFile, 900, snapshots);
 * try (OutputReader outputs = new OutputReader(engine.setup(), From.LIVE);
 *         ServiceRunner copy = engine.handOutputsTo(outputs).start(Engine::new)) {
 *     while (running) {
 *         if (outputs.poll(output -> answer(output.topic(), output.bytes())) == 0) {
 *             outputs.await();
 *         }
 *     }
 * }
 * }</pre>
 *
 * <p>One thread at a time may use it, apart from the copies that hand it their outputs. It allocates nothing for an output.
 */
public final class OutputReader implements Consumer<EarlyOutputs>, AutoCloseable {
    private static final System.Logger LOG = System.getLogger(OutputReader.class.getName());

    /** Called from within {@link #poll}. It may ask for a bookmark. If it throws, the next poll goes on with the output after. */
    @FunctionalInterface
    public interface Handler {
        void onOutput(OutputView output);

        /** The log has an output that this reader handed over early, with the same topic and bytes. The view now has its position. */
        default void onLogged(OutputView output) {}

        /**
         * That early output has waited for the log for longer than {@link OutputReader#overdueAfter}. It still follows from committed inputs, but nothing
         * has confirmed this copy. This is called again only after {@link OutputReader#isOverdue} has been false. By default it logs a warning.
         */
        default void onOverdue(long number) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "Output " + number + " was taken early, and is not in the log yet; check `kestrel status`.");
        }
    }

    private final int client;
    private final NanoClock clock;
    private final Network network;
    private final ServiceCopy.Access outputs;
    /** Null unless the reader starts live. */
    private final LiveStart liveStart;

    /** Reads the outputs. Until a live start has been found, it is one of that search's scouts instead. */
    private Subscriber log;
    /** Watches the inputs' cluster for a loss, and is sent no message. It is {@link #log} if there is only one cluster. */
    private Subscriber inputs;

    private final Inlet inlet = new Inlet();
    private final OutputMerge merge;
    private final Subscriber.Handler logHandler = this::onLogged;
    private final ControlledMessageHandler runHandler = this::onRun;

    private long overdueNs = TimeUnit.SECONDS.toNanos(1);
    private boolean isOverdue;
    /** Why reading cannot go on. Every later poll throws it again. */
    private KestrelException failure;

    private boolean isClosed;
    /** Null between polls. */
    private Handler handler;

    private long nowNs;

    /**
     * Starts with the first output that the log has from there on. From {@link From#LIVE} it gives every output that is logged after this
     * call, however late it is first polled or a cluster answers, and may begin with a few from just before.
     */
    public OutputReader(ServiceCopy.Setup service, From from) {
        this.client = service.client();
        this.merge = new OutputMerge(client);
        this.clock = service.inputs().host().clock();
        this.outputs = service.outputs();
        this.liveStart = from.kind() == From.Kind.LIVE
                ? new LiveStart(clock, outputs.cluster().settings().geometry())
                : null;
        this.network = service.inputs().host().networks().get();
        try {
            this.log = subscribe(service.outputs(), from, Via.AUTO, Filter.client(client));
            this.inputs = service.inputs().equals(service.outputs())
                    ? log
                    : subscribe(service.inputs(), From.LIVE, Via.UDP, Filter.NONE);
        } catch (RuntimeException e) {
            network.close();
            throw e;
        }
    }

    /** Resumes after the last output that an earlier reader had handed over when it gave that bookmark. */
    public OutputReader(ServiceCopy.Setup service, OutputBookmark bookmark) {
        requireClient(service.client(), bookmark.origin());
        this(service, From.position(bookmark.loggedPosition()));
        log.keepToStream(bookmark.streamId());
        merge.resumeAfter(bookmark, clock.nanoTime());
    }

    /** The default is a second, which is longer than a fail-over takes. */
    public OutputReader overdueAfter(Duration limit) {
        overdueNs = TimeUnit.NANOSECONDS.convert(limit);
        return this;
    }

    /** For a copy's thread, through {@link io.kestrel.service.ServiceRunner.Builder#handOutputsTo}. It never waits for the gateway. */
    @Override
    public void accept(EarlyOutputs outputs) {
        requireClient(client, outputs.origin());
        inlet.write(outputs);
        network.wake();
    }

    /**
     * Hands over a bounded number of outputs, and returns 0 if there was nothing to do.
     *
     * @throws OutputMismatchException if the log differs from an output that was taken early, here or before a resume
     * @throws OutputsLostException if either cluster has accepted a loss since this reader, or the one that it resumes, began
     * @throws KestrelException if the log cannot be read, as in {@link Subscriber#poll}
     */
    public int poll(Handler newHandler) {
        if (failure != null) {
            throw failure;
        }
        if (handler != null) {
            throw new IllegalStateException("A handler may not poll its own reader; return from it first.");
        }
        handler = newHandler;
        try {
            return isClosed ? 0 : cycle();
        } catch (LostException e) {
            throw fail(new OutputsLostException(client, merge.taken(), e));
        } finally {
            handler = null;
        }
    }

    /** Sleeps until there may be something to poll. */
    public void await() {
        network.await(patienceNs());
    }

    /** For a thread that also polls a {@link io.kestrel.client.Connection}: make that on this network, so that one sleep serves both. It closes with the reader. */
    public Network network() {
        return network;
    }

    /** How long the owner may sleep in {@link Network#await}. */
    public long patienceNs() {
        return Math.min(log.patienceNs(), inputs.patienceNs());
    }

    /** The number of the last output that is known to be in the log as it was taken; 0 before the first. */
    public long lastLogged() {
        return merge.logged();
    }

    /** Whether an early output has waited too long for the log, as of the last poll. */
    public boolean isOverdue() {
        return isOverdue;
    }

    /** A sentence for the operator while a cluster cannot be read, as {@link Subscriber#whyNoSource} gives it. */
    public Optional<String> whyNoSource() {
        return Stream.of(log, inputs)
                .filter(Subscriber::lacksSource)
                .map(Subscriber::whyNoSource)
                .findFirst();
    }

    /** Where to resume after the last output that the handler was given. Empty until there has been one. After a mismatch or a loss, the resume fails alike. */
    public Optional<OutputBookmark> bookmark() {
        return merge.bookmark(log.streamId());
    }

    /** Not from a handler. */
    @Override
    public void close() {
        isClosed = true;
        CloseHelper.closeAll(log, inputs, network);
    }

    private int cycle() {
        nowNs = clock.nanoTime();
        // While early outputs wait only because the log is unread, no more are taken, or a mismatch would be found
        // late.
        boolean takesEarly = merge.origin() != null && (isOverdue || merge.waitNs(nowNs) <= overdueNs);
        int work = takesEarly ? inlet.read(runHandler) : 0;
        if (inputs != log) {
            work += inputs.poll(_ -> {});
        }
        if (liveStart != null && !liveStart.isFound()) {
            return work + searchLiveStart();
        }
        // An output cannot be named until both histories are known.
        if (inputs == log || inputs.isLocated()) {
            work += log.poll(logHandler);
            if (log.isLocated()) {
                requireSameHistories();
            }
        }
        boolean wasOverdue = isOverdue;
        long waitNs = merge.waitNs(nowNs);
        // The log is to blame only if this reader has read what it had for at least half of that time.
        isOverdue = waitNs > overdueNs && (wasOverdue || !log.hasCurrentSource() || log.lagNs() <= waitNs / 2);
        if (isOverdue && !wasOverdue) {
            handler.onOverdue(merge.logged() + 1);
        }
        return work;
    }

    private int searchLiveStart() {
        try {
            int work = log.poll(message -> liveStart.onScouted(message, log));
            if (!liveStart.advance(log)) {
                return work;
            }
        } catch (ExpiredException e) {
            liveStart.onExpired(e.oldestPosition());
        }
        Subscriber scout = log;
        Filter filter = liveStart.isFound()
                ? Filter.client(client)
                : outputs.key().grant().readable();
        log = subscribe(outputs, From.position(liveStart.position()), Via.AUTO, filter);
        log.keepToStream(scout.streamId());
        inputs = inputs == scout ? log : inputs;
        scout.close();
        return 1;
    }

    private ControlledMessageHandler.Action onRun(int type, MutableDirectBuffer buffer, int offset, int length) {
        return merge.onRun(buffer, offset, length, nowNs, handler);
    }

    private void onLogged(Message message) {
        requireSameHistories();
        if (liveStart != null && merge.logged() == 0 && liveStart.isEarlier(message, log)) {
            return;
        }
        KestrelException problem = merge.onLogged(message, handler);
        if (problem != null) {
            throw fail(problem);
        }
    }

    private void requireSameHistories() {
        EarlyOutputs.Origin origin = merge.origin();
        if (origin == null) {
            merge.setOrigin(new EarlyOutputs.Origin(client, log.historyStart(), inputs.historyStart()));
        } else if (origin.history() != log.historyStart() || origin.inputHistory() != inputs.historyStart()) {
            throw fail(new OutputsLostException(client, merge.taken(), null));
        }
    }

    private KestrelException fail(KestrelException why) {
        failure = why;
        return why;
    }

    private Subscriber subscribe(ServiceCopy.Access access, From from, Via via, Filter filter) {
        Subscriber.Options options = new Subscriber.Options(via, List.of()).with(filter);
        return new Subscriber(access.host(), network, access.cluster(), access.key(), from, options);
    }

    private static void requireClient(int client, EarlyOutputs.Origin origin) {
        if (origin.client() != client) {
            throw new IllegalArgumentException(
                    "This reader is for service " + client + ", not " + origin.client() + "; give each its own.");
        }
    }
}
