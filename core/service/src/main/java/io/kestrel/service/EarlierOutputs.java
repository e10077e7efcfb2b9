package io.kestrel.service;

import io.kestrel.client.Connection;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;

/**
 * Stops a copy if the stream has had outputs and none is left to read, as the copy would wait for them for ever.
 *
 * <p>The leader says how many there have been. A live subscriber that is made afterwards starts beyond them all, so a reader that gets there without an
 * output has not merely been slow.
 */
final class EarlierOutputs implements AutoCloseable {
    private final ServiceCopy.Access access;
    private final Network network;
    private final OutputMatcher matcher;

    /** Null unless the leader is being asked. */
    private Connection connection;

    private CompletableFuture<Long> count;
    /** Null unless {@link #endPosition} is being sought. */
    private Subscriber endFinder;

    private long endPosition = Long.MAX_VALUE;

    EarlierOutputs(ServiceCopy.Setup setup, Network network, OutputMatcher matcher) {
        this.access = setup.outputs();
        this.network = network;
        this.matcher = matcher;
        if (matcher.lastObserved() == 0 && access.key().grant().mayPublishAs(setup.client())) {
            connection = access.connect(network);
            count = connection.askLastSequenced(setup.client());
        }
    }

    int poll(Subscriber outputs) {
        if (matcher.lastObserved() > 0) {
            close();
            return 0;
        }
        if (outputs.isLocated() && outputs.position() >= endPosition) {
            throw matcher.outputsAreGone(count.join());
        }
        int work = 0;
        if (connection != null) {
            work = connection.poll();
            if (count.isDone()) {
                close();
                endFinder = count.exceptionally(_ -> 0L).join() > 0
                        ? access.subscribe(network, From.LIVE, Filter.NONE)
                        : null;
            }
        } else if (endFinder != null) {
            work = endFinder.poll(_ -> {});
            if (endFinder.isLocated()) {
                endPosition = endFinder.position();
                close();
            }
        }
        return work;
    }

    @Override
    public void close() {
        CloseHelper.close(connection);
        CloseHelper.close(endFinder);
        connection = null;
        endFinder = null;
    }
}
