package io.kestrel.service;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.subscribe.LostException;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import io.kestrel.transport.os.WorkerThread;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.CloseHelper;

/**
 * Runs one copy of a {@link Service} on a thread of its own. For a standby, run the same program on another host: no copy is the primary.
 *
 * <pre>{@code
 * ServiceRunner.builder(Path.of("cluster.toml"), Path.of("engine.key"), 900, Path.of("snapshots"))
 *         .start(Engine::new)
 *         .join();
 * }</pre>
 *
 * <p>Snapshots are taken by a second instance of the service, on a second thread, so that no output waits for one.
 */
public final class ServiceRunner implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ServiceRunner.class.getName());
    private static final Duration FETCH_PATIENCE = Duration.ofSeconds(10);
    private static final long MIN_EXPIRY_CHECK_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    /** The choices for a {@link ServiceRunner}. */
    public static final class Builder {
        private final int client;
        private final Path snapshots;
        private ServiceCopy.Access inputs;
        private ServiceCopy.Access outputs;
        private long firstPosition;
        private long acceptedHistoryStart;
        private boolean onlyCompares;
        private SnapshotStore store;
        private Consumer<EarlyOutputs> earlyHandler;
        private Duration snapshotGap = Duration.ofMinutes(1);
        private Consumer<String> alerts = alert -> LOG.log(System.Logger.Level.WARNING, alert);

        private Builder(ServiceCopy.Access inputs, int client, Path snapshots) {
            this.inputs = inputs;
            this.outputs = inputs;
            this.client = client;
            this.snapshots = snapshots;
        }

        /** Publishes into a second cluster. The key for the first must still publish as the service, to ask for its timers' times. */
        public Builder outputsTo(Path clusterFile, Path keyFile) {
            outputs = access(clusterFile, keyFile);
            Host ofBoth = Hosts.of(inputs.cluster(), Hosts.addressesOf(outputs.cluster()));
            inputs = new ServiceCopy.Access(ofBoth, inputs.cluster(), inputs.key());
            return this;
        }

        /** Where the first input is, for a new service on an old stream. Give every copy the same. The default is the stream's very start. */
        public Builder firstPosition(long position) {
            firstPosition = position;
            return this;
        }

        /**
         * The copy publishes nothing and takes no snapshots until it is {@linkplain ServiceRunner#promote promoted}, so a faulty version cannot
         * reach the stream. It is off because such a copy is no standby. Turn it on to try a new version beside the old. See
         * journal/switches.md.
         */
        public Builder compareOnly() {
            onlyCompares = true;
            return this;
        }

        /**
         * Goes on after a loss of inputs whose outputs have survived. Those outputs stay in the stream, and the state
         * is what the surviving inputs give. It is off because later outputs may then contradict them, as by filling
         * an order again. Turn it on for every copy once you have reconciled them. See journal/restoring-a-service.md.
         *
         * @param historyStart names that one loss, as the error of a copy without this does
         */
        public Builder keepOutputsOfLostInputs(long historyStart) {
            acceptedHistoryStart = historyStart;
            return this;
        }

        /**
         * Also hands each output to that handler as soon as it is worked out, one commit before the stream has it. The
         * handler runs on the copy's thread, and is usually an {@code io.kestrel.outputs.OutputReader}. A copy hands
         * nothing over while it only compares, or until it has agreed with all that the stream had when it began to publish.
         */
        public Builder handOutputsTo(Consumer<EarlyOutputs> handler) {
            earlyHandler = handler;
            return this;
        }

        /** The default is a minute. With zero, this runner takes no snapshots and has no second instance, so another must take them. */
        public Builder snapshotEvery(Duration gap) {
            snapshotGap = gap;
            return this;
        }

        /**
         * Also keeps the snapshots there, and starts from the newest that is there, so that the hosts need share no folder. The runner does not close the
         * store. There is none by default, because only you can name a place. Set one if copies run on several hosts. See
         * journal/the-service-library.md.
         */
        public Builder snapshotStore(SnapshotStore shared) {
            store = shared;
            return this;
        }

        /** Takes a sentence for the operator, on a thread of its own, whenever snapshots fail or grow old, a handler throws, or the outputs' cluster is away at the start. By default it is logged as a warning, as it is if the listener throws. A start and a close wait up to 5 s for the listener. */
        public Builder onAlert(Consumer<String> listener) {
            alerts = listener;
            return this;
        }

        /**
         * Loads the newest snapshot, and starts. After a restore, that is the newest that the restored streams reach.
         *
         * @param services must return a new instance each time, which shares no state with another
         * @throws KestrelException if the inputs' cluster does not answer within 5 s, or either cluster no longer has what follows the snapshot, or rejects its key, or if the key may not publish
         */
        public ServiceRunner start(Supplier<? extends Service> services) {
            AlertQueue queue = new AlertQueue(alerts);
            try {
                return new ServiceRunner(this, services, queue);
            } finally {
                queue.flush();
            }
        }

        /** The clusters, keys and client ID, as they are now. */
        public ServiceCopy.Setup setup() {
            return new ServiceCopy.Setup(inputs, outputs, client, firstPosition, snapshots);
        }
    }

    private final ServiceCopy.Setup setup;
    private final Supplier<? extends Service> services;
    private final AlertQueue alerts;
    private final Duration snapshotGap;
    private final long acceptedHistoryStart;
    private final SnapshotAge snapshotAge;
    private final SnapshotRetention retention;
    private final StartCheck check;
    private final Optional<SnapshotMirror> mirror;
    private final ServiceCopy copy;
    private final long startPosition;
    /** The last to be opened comes first. */
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private volatile boolean isPromoted;
    /** The instance that {@link #copy} runs. It is replaced only during the start. */
    private Service service;

    private ServiceRunner(Builder builder, Supplier<? extends Service> services, AlertQueue alerts) {
        this.setup = builder.setup();
        this.services = services;
        this.alerts = alerts;
        this.snapshotGap = builder.snapshotGap;
        this.acceptedHistoryStart = builder.acceptedHistoryStart;
        this.service = services.get();
        int version = service.version();
        SnapshotFolder folder = new SnapshotFolder(setup.snapshots(), setup.client());
        this.snapshotAge = new SnapshotAge(setup, folder, version, alerts);
        this.retention = new SnapshotRetention(setup.retentionNs());
        this.check = new StartCheck(setup, alerts);
        this.mirror = Optional.ofNullable(builder.store)
                .map(store ->
                        new SnapshotMirror(folder, store, setup.client(), version, retention, check::isLost, alerts));
        this.copy = openCopy(folder);
        this.startPosition = copy.position();
        opened.push(copy);
        copy.handOutputsTo(builder.earlyHandler);
        try {
            if (!builder.onlyCompares) {
                // Before its first input, on which a handler may throw.
                copy.promote();
            }
            opened.push(
                    WorkerThread.start(copy, setup.inputs().cluster().settings().spinNs(), this::onCopyStopped));
            if (!builder.onlyCompares) {
                lookAfterSnapshots();
            }
        } catch (RuntimeException e) {
            stop();
            throw e;
        }
    }

    /**
     * @param keyFile a key that may read everything, and publish as the client ID
     * @param client the service's client ID, which nothing else may use
     * @param snapshots a folder. For a fresh host's sake, share it among the hosts, or add a {@link Builder#snapshotStore}.
     */
    public static Builder builder(Path clusterFile, Path keyFile, int client, Path snapshots) {
        return new Builder(access(clusterFile, keyFile), client, snapshots);
    }

    /** Makes a copy that only compares publish, and take snapshots. It publishes at once, but this call waits for the snapshot store as a start does. */
    public void promote() {
        copy.promote();
        if (!isPromoted && !end.isDone() && snapshotGap.isPositive()) {
            // The second instance starts from the folder, whose snapshot is as old as this runner.
            fetchSnapshot();
        }
        lookAfterSnapshots();
    }

    /** Goes back a snapshot at a time, until it has one that no loss has cut off. */
    private ServiceCopy openCopy(SnapshotFolder folder) {
        for (; ; service = services.get()) {
            fetchSnapshot();
            ServiceCopy loaded = newCopy(service);
            try {
                check.require(loaded.start());
                loaded.startBookmark().ifPresent(check::requireRead);
                return loaded;
            } catch (RuntimeException e) {
                loaded.close();
                if (!(e instanceof LostException) || loaded.start().input().streamId() == StreamId.UNKNOWN) {
                    throw e;
                }
                setAside(folder, loaded.start());
            }
        }
    }

    private ServiceCopy newCopy(Service instance) {
        ServiceCopy made = new ServiceCopy(setup, instance, alerts);
        made.keepOutputsOfLostInputs(acceptedHistoryStart);
        return made;
    }

    private void setAside(SnapshotFolder folder, SnapshotFolder.Mark lost) {
        String snapshot = "The snapshot of position " + lost.input().position() + " in " + folder
                + " is from a part of the stream that was lost";
        try {
            folder.setAside(lost);
        } catch (IOException e) {
            throw new KestrelException(snapshot + ", and cannot be renamed (" + e + "); move it away.", e);
        }
        alerts.accept(snapshot + ", so its name now ends in .lost, and an earlier one is used.");
    }

    /** The copy's thread may be the last that keeps the program alive. */
    private void onCopyStopped(Throwable failure) {
        end.completeExceptionally(failure);
        alerts.flush();
    }

    private void fetchSnapshot() {
        mirror.ifPresent(shared -> shared.fetch(FETCH_PATIENCE, snapshotAge::folderIsRecent));
    }

    private synchronized void lookAfterSnapshots() {
        if (isPromoted || end.isDone()) {
            return;
        }
        isPromoted = true;
        if (snapshotGap.isPositive()) {
            startSnapshots();
            long uploadGapNs = Math.ceilDiv(TimeUnit.NANOSECONDS.convert(snapshotGap), 2);
            mirror.ifPresent(shared -> repeat("snapshot-upload", uploadGapNs, shared::upload));
            repeat(
                    "snapshot-expiry",
                    Math.max(uploadGapNs, MIN_EXPIRY_CHECK_GAP_NS),
                    () -> retention.onInputsStart(check.inputsStartFrom(retention.inputsStart())));
        }
        repeat(
                "snapshot-age",
                snapshotAge.checkGapNs(),
                () -> snapshotAge.check(mirror, snapshotGap.isPositive(), copy.startTimeNs()));
        repeat("snapshot-watch", snapshotAge.checkGapNs(), snapshotAge::alertIfCheckHangs);
    }

    /** The position of the snapshot from which this copy started, or the first position if it had none. */
    public long startPosition() {
        return startPosition;
    }

    /** As {@link ServiceCopy#position}. */
    public long position() {
        return copy.position();
    }

    /** As {@link ServiceCopy#agreedPosition}. */
    public long agreedPosition() {
        return copy.agreedPosition();
    }

    /** As {@link ServiceCopy#matchedOutputs}. */
    public long matchedOutputs() {
        return copy.matchedOutputs();
    }

    /**
     * Waits until the runner is closed, or the copy stops.
     *
     * @throws DivergenceException if the copy has stopped because it differs from the stream
     * @throws RuntimeException whatever else has stopped it, such as an exception from a handler
     */
    public void join() {
        try {
            end.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            close();
        }
    }

    /** Not from a handler. */
    @Override
    public void close() {
        try {
            stop();
        } finally {
            alerts.flush();
        }
    }

    private synchronized void stop() {
        end.complete(null);
        CloseHelper.closeAll(opened);
        opened.clear();
    }

    private void startSnapshots() {
        Service second = services.get();
        if (second == service) {
            throw new IllegalArgumentException("The supplier must return a new service each time.");
        }
        ServiceCopy saver = newCopy(second);
        saver.snapshotEvery(snapshotGap, retention);
        opened.push(new SnapshotThread(
                saver,
                failure -> alerts.accept("Service " + setup.client() + " takes no more snapshots here (" + failure
                        + "); mend that, and restart this copy.")));
    }

    /** Each task has a thread of its own, so that a slow upload delays no alert. */
    private void repeat(String threadName, long gapNs, Runnable task) {
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
        var _ = timer.scheduleWithFixedDelay(
                () -> runOrLog(task, threadName + " has failed, and will be tried again."),
                gapNs,
                gapNs,
                TimeUnit.NANOSECONDS);
        opened.push(timer::shutdown);
    }

    private static void runOrLog(Runnable task, String warning) {
        try {
            task.run();
        } catch (Throwable failure) {
            LOG.log(System.Logger.Level.WARNING, warning, failure);
        }
    }

    private static ServiceCopy.Access access(Path clusterFile, Path keyFile) {
        Cluster cluster = ClusterFile.read(clusterFile);
        return new ServiceCopy.Access(Hosts.of(cluster), cluster, KeyFile.read(keyFile));
    }
}
