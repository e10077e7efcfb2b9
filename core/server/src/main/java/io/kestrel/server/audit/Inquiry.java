package io.kestrel.server.audit;

import io.kestrel.client.Cluster;
import io.kestrel.client.feed.SourceDiagnosis;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * How a tool asks the members of a running cluster about their archives, and reads their stream. It reads as any
 * subscriber does, so the nodes serve it only with what the live stream leaves. It belongs to one thread, and blocks.
 */
public final class Inquiry implements AutoCloseable {
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    public final ArchiveStatusClient archives;
    public final Upstream upstream;
    /** The latest from each member, in the order of their IDs. */
    public final Map<Integer, ArchiveStatus> answers = new TreeMap<>();

    public final Network network;

    private final Host host;
    private final long timeoutNs;

    private long readLimit;

    /** @param timeoutNs how long each wait may take */
    public Inquiry(Host host, Cluster cluster, Key key, long timeoutNs) {
        this.host = host;
        this.timeoutNs = timeoutNs;
        this.network = host.networks().get();
        this.archives =
                new ArchiveStatusClient(host, network, cluster, key, status -> answers.put(status.node(), status));
        archives.includeStandbys();
        // No commit waits for a standby, so those are read from first.
        List<Long> feeds = Stream.of(
                        cluster.memberList().standbyIds(), cluster.memberList().voterIds())
                .flatMap(List::stream)
                .map(cluster::feedAddress)
                .toList();
        this.upstream = new Upstream(host, network, cluster.settings(), key.asClient(), feeds, false);
    }

    /** Repeats the question until the condition holds, and returns whether it did in time. */
    public boolean await(BooleanSupplier condition, Runnable question) {
        return await(condition, question, timeoutNs);
    }

    boolean await(BooleanSupplier condition, Runnable question, long patienceNs) {
        long startNs = nowNs();
        for (long askDueNs = startNs; !condition.getAsBoolean() && nowNs() - startNs < patienceNs; ) {
            if (nowNs() >= askDueNs) {
                askDueNs = nowNs() + ASK_GAP_NS;
                question.run();
            }
            archives.poll();
            if (upstream.poll(readLimit, nowNs()) == 0 && !condition.getAsBoolean()) {
                network.await(NAP_NS);
            }
        }
        return condition.getAsBoolean();
    }

    /** Null if no node has answered in time. */
    public Place seek(From from) {
        upstream.seek(from, nowNs());
        await(() -> upstream.place() != null, () -> {});
        return upstream.place();
    }

    /**
     * Returns the table of the history with that ID, to which it keeps from now on; or null if that does not come in
     * time. An account has only the ID. A feed vouches for the table only if it is current, and is asked only during a
     * search, which another feed may end first. So the search is begun again until the table has come.
     */
    public History history(long id) {
        upstream.keepTo(id);
        Runnable search = () -> upstream.seek(From.LIVE, nowNs());
        if (upstream.latestHistory().id() != id) {
            search.run();
        }
        boolean isKnown = await(() -> upstream.latestHistory().id() == id, () -> {
            if (upstream.place() != null) {
                search.run();
            }
        });
        return isKnown ? upstream.latestHistory() : null;
    }

    /** Lets the flow that {@link Upstream#follow} has begun run up to the limit, until it has passed {@code end} or cannot. */
    public boolean receive(long end, long limit) {
        readLimit = limit;
        SourceDiagnosis diagnosis = upstream.diagnosis();
        await(() -> upstream.received() >= end || diagnosis.expiredBefore() >= 0 || diagnosis.isMissing(), () -> {});
        return upstream.received() >= end;
    }

    public long nowNs() {
        return host.clock().nanoTime();
    }

    @Override
    public void close() {
        upstream.close();
        network.close();
    }
}
