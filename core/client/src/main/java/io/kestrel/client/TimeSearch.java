package io.kestrel.client;

import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.OptionalLong;

/** Finds where the stream passes a time, which a reader with a filter cannot tell from its own messages. */
public final class TimeSearch implements AutoCloseable {
    private final Subscriber scout;
    private final Geometry geometry;

    /** It searches the stream with that ID, at the sources that the options allow. */
    public TimeSearch(
            Host host,
            Network network,
            Cluster cluster,
            Key key,
            From time,
            Subscriber.Options options,
            long streamId) {
        this.scout = new Subscriber(host, network, cluster, key, time, options);
        this.geometry = cluster.settings().geometry();
        scout.keepToStream(streamId);
    }

    /** Once it is found: a position that follows every message which is stamped before the time, by at most a stride. */
    public OptionalLong poll() {
        try {
            scout.poll(_ -> {});
        } catch (ExpiredException e) {
            // A reader that has yet to get there must itself be told if it has missed anything.
            return OptionalLong.of(e.oldestPosition());
        } catch (KestrelException _) {
            // Any other trouble is for the reader to meet.
            return OptionalLong.empty();
        }
        if (!scout.isLocated()) {
            return OptionalLong.empty();
        }
        if (!scout.place.hasPassedTime()) {
            // Messages with earlier stamps may still follow the source's end.
            scout.place.findAgain();
            return OptionalLong.empty();
        }
        // A source names the start of a stride if all of that is too early. What follows may be missing, so it must be
        // read too.
        long offset = scout.cursor.history().offsetOf(scout.position());
        return OptionalLong.of(
                scout.position() + (offset == geometry.strideStart(offset) ? geometry.strideBytes() + 1 : 0));
    }

    @Override
    public void close() {
        scout.close();
    }
}
