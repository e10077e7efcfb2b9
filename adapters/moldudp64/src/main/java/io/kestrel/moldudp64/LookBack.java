package io.kestrel.moldudp64;

import io.kestrel.client.KestrelException;
import io.kestrel.feeds.FeedReader;
import io.kestrel.feeds.FeedSource;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Finds the latest message that ended a session, for a line that starts and so was not there to see it. A relay stores nothing, so this
 * reads the feed backwards in growing steps. A busy feed is far too long to read whole at every start, so the search is bounded, and a
 * receiver's request reveals what it has missed. See journal/messages-that-do-not-fit.md.
 */
final class LookBack implements FeedReader.Handler {
    private static final long MAX_MESSAGES = 1 << 20;
    private static final long MAX_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int FIRST_STEP = 256;
    private static final int GROWTH = 8;

    /** A message that no packet can carry. */
    record Unsendable(long number, String why) {}

    private final FeedSource source;
    private final long beganNs = System.nanoTime();
    /** A poll may go on past this. The line meets what follows its start itself. */
    private long searchedFrom;

    private Unsendable found;

    LookBack(FeedSource source) {
        this.source = source;
    }

    /** Looks at the numbers from {@code oldest} to just before {@code next}. Where old ones cannot be read, it bisects to the oldest that can. */
    Optional<Unsendable> search(long oldest, long next) {
        long floor = Math.max(oldest, next - MAX_MESSAGES);
        searchedFrom = next;
        long step = FIRST_STEP;
        boolean bisects = false;
        while (found == null && searchedFrom > floor && hasTime()) {
            long first = Math.max(floor, searchedFrom - step);
            if (read(first)) {
                searchedFrom = first;
                step *= GROWTH;
            } else {
                floor = first + 1;
                bisects = true;
            }
            step = bisects ? (searchedFrom - floor + 1) / 2 : step;
        }
        return Optional.ofNullable(found);
    }

    @Override
    public void onMessage(long number, boolean startsBatch, DirectBuffer buffer, int offset, int length) {}

    @Override
    public boolean onUnsendable(long number, String why) {
        found = number < searchedFrom ? new Unsendable(number, why) : found;
        return true;
    }

    private boolean read(long first) {
        try (FeedReader reader = source.openAt(first)) {
            while (reader.nextNumber() < searchedFrom && hasTime()) {
                if (reader.poll(this) == 0) {
                    reader.network().await(reader.patienceNs());
                }
            }
            return true;
        } catch (KestrelException | UncheckedIOException _) {
            return false;
        }
    }

    private boolean hasTime() {
        return System.nanoTime() - beganNs < MAX_NS && !Thread.currentThread().isInterrupted();
    }
}
