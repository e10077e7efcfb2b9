package io.kestrel.client;

import io.kestrel.client.Subscriber.Options;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;

/** Fits what a {@link Subscriber} asks for to what its key may read. */
final class ReadRights {
    private ReadRights() {}

    /** For a key that may read only a part of the stream, {@link Filter#ALL} means that part. Such a key never uses shared memory. */
    static Options narrow(Options asked, From from, Grant grant) {
        if (!grant.maySubscribe()) {
            throw new KestrelException("This key may not subscribe; make one that may with `kestrel key add`.");
        }
        if (grant.mayReadEverything()) {
            return asked;
        }
        Filter filter = asked.filter();
        Filter readable = grant.readable();
        if (asked.via() == Via.SHM) {
            throw new KestrelException(
                    "This key may read only " + readable + ", so it cannot use shared memory; allow UDP.");
        }
        if (from.kind() == From.Kind.SEQ && !readable.covers(Filter.client(from.client()))) {
            throw new KestrelException(
                    "This key may read only " + readable + ", so it cannot look for a number of client " + from.client()
                            + "; start at a position or a time, or use another key.");
        }
        if (filter.passesAllMessages()) {
            return new Options(
                    Via.UDP,
                    asked.feeds(),
                    asked.needsFirstFeed(),
                    filter.passesEvents() ? readable.withEvents() : readable);
        }
        if (!readable.covers(filter)) {
            throw new KestrelException("This key may read only " + readable + "; ask for less, or use another key.");
        }
        return new Options(Via.UDP, asked.feeds(), asked.needsFirstFeed(), filter);
    }
}
