package io.kestrel.cli.messages;

import io.kestrel.cli.process.Deadline;
import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.TimeSearch;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.time.Duration;

/**
 * Finds where {@code sub --to TIME} ends if no later message shows that. The leader knows it of a quiet stream, and a search finds it among
 * messages that the filter hides. This host's clock only says when to ask.
 */
final class EndTime implements AutoCloseable {
    private static final Duration EARLY_ASK_GAP = Duration.ofSeconds(1);

    private final Host host;
    private final Cluster cluster;
    private final Key key;
    private final From time;
    private final Subscriber.Options sources;
    /** Answers lie unread between looks, so on the subscriber's network they would keep it from sleeping. */
    private final Network network;

    private final StatusClient statusClient;
    private Deadline nextEarlyAsk = new Deadline(EARLY_ASK_GAP);
    private boolean needsSearch;
    private TimeSearch search;

    EndTime(Host host, Cluster cluster, Key key, From time, Subscriber.Options sources) {
        this.host = host;
        this.cluster = cluster;
        this.key = key;
        this.time = time;
        this.sources = sources;
        this.network = host.networks().get();
        this.statusClient = new StatusClient(host, network, cluster, key);
        this.needsSearch = !sources.filter().passesAllMessages() || !key.grant().mayReadEverything();
        statusClient.askWhereTimeEnds(time.value());
    }

    /** Tells the printer of any end that has been found. */
    void look(Subscriber subscriber, StreamPrinter printer) {
        boolean seemsOver = host.wallClock().nanoTime() > time.value();
        if (seemsOver || nextEarlyAsk.hasPassed()) {
            statusClient.poll();
            statusClient.stampedEnd().ifPresent(printer::stopBefore);
            nextEarlyAsk = new Deadline(EARLY_ASK_GAP);
        }
        if (seemsOver && needsSearch && subscriber.isLocated()) {
            if (search == null) {
                search = new TimeSearch(host, network, cluster, key, time, sources, subscriber.streamId());
            }
            search.poll().ifPresent(end -> {
                printer.stopBefore(end);
                needsSearch = false;
                search.close();
            });
        }
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
        }
        statusClient.close();
        network.close();
    }
}
