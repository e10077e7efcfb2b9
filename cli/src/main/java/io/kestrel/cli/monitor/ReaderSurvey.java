package io.kestrel.cli.monitor;

import io.kestrel.cli.census.ListingClient;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.HostNames;
import io.kestrel.server.census.ReaderRow;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Asks every node for its readers, and then every relay, a level of the tree at a time. A relay's source knows where that relay listens. */
public final class ReaderSurvey {
    private static final int THREADS = 32;

    /** A reader, and the node or relay that lists it. */
    public record Found(String source, long sourceAddress, ReaderRow row) {}

    private record Source(String name, long address) {}

    private interface Fetcher {
        List<ReaderRow> fetch(long address) throws IOException;
    }

    private final ListingClient listings;
    private final List<Found> found = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final List<Long> answered = new ArrayList<>();
    private final Set<String> askedRelays = new HashSet<>();

    public ReaderSurvey(ListingClient listings) {
        this.listings = listings;
    }

    /** Throws if no node answers. */
    public List<Found> run(Cluster cluster, List<Long> moreRelays) {
        ask(
                cluster.ids().stream()
                        .map(id -> new Source("node " + id, cluster.peerAddress(id)))
                        .toList(),
                listings::readersOfNode);
        if (answered.isEmpty()) {
            throw new KestrelException("There is no list from " + failures.getFirst()
                    + ", or any other; check `kestrel status`, and that this host can reach the nodes' metrics.");
        }
        long node = answered.getFirst();
        List<Source> level = newRelays(Stream.concat(cluster.relays().stream(), moreRelays.stream()));
        for (; !level.isEmpty(); level = newRelays(Stream.empty())) {
            ask(level, relay -> listings.readersOfRelay(relay, node));
        }
        return withoutFormerSources(found);
    }

    /** Names each server that gave no list, with the reason. */
    public void warnOfFailures() {
        failures.forEach(failure -> Errors.say("There is no list from " + failure + ", so its readers are left out."));
    }

    int serversAnswered() {
        return answered.size();
    }

    /** A source still lists a reader that has left it without a word. A reader uses one socket for all sources, so its latest report counts. */
    private static List<Found> withoutFormerSources(List<Found> all) {
        Set<List<Object>> seen = new HashSet<>();
        List<Found> kept = new ArrayList<>();
        for (Found each : all.stream()
                .sorted(Comparator.comparingLong(it -> it.row.silentNs()))
                .toList()) {
            boolean isFirst = seen.add(List.of(each.row.address(), each.row.keyId()));
            // Readers on different hosts may have the same loopback address, so only a silent one is taken for a
            // repeat.
            if (isFirst || each.row.silentNs() < ReadersCommand.SILENT.toNanos()) {
                kept.add(each);
            }
        }
        return kept;
    }

    private List<Source> newRelays(Stream<Long> named) {
        Stream<Long> reported = found.stream()
                .map(each -> each.row.relayAddress())
                .filter(address -> address != 0 && !Address.isNamed(address));
        List<Source> relays = new ArrayList<>();
        for (long address :
                Stream.concat(named.map(HostNames.SYSTEM::current), reported).toList()) {
            if (askedRelays.add(Address.toString(address))) {
                relays.add(new Source("relay " + Address.toString(address), address));
            }
        }
        return relays;
    }

    private void ask(List<Source> sources, Fetcher fetcher) {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            sources.forEach(source -> threads.execute(() -> {
                try {
                    onAnswer(source, fetcher.fetch(source.address));
                } catch (IOException e) {
                    onFailure(source, e);
                }
            }));
        }
    }

    private synchronized void onAnswer(Source source, List<ReaderRow> rows) {
        answered.add(source.address);
        rows.forEach(row -> found.add(new Found(source.name, source.address, row)));
    }

    private synchronized void onFailure(Source source, IOException e) {
        failures.add(source.name + " (" + e.getMessage() + ")");
    }
}
