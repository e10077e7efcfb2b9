package io.kestrel.client.feed;

import io.kestrel.client.Cluster;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * A few words of shared memory in which a reader of a node's or relay's term buffers says who it is and how far it has read. The server looks
 * only when an operator asks, so it can also name a reader that hangs. Nothing depends on the page, and a reader that cannot make one reads on.
 */
public final class ReaderPage implements AutoCloseable {
    public static final int BYTES = 3 * Long.BYTES;

    /** Holds the position plus one, so that a new page has none. */
    private static final int POSITION = 0;

    private static final int KEY_ID = 8;
    private static final int PROCESS_ID = 16;
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long NEVER = Long.MAX_VALUE;

    private final Memory memory;
    private final long keyId;

    /** Null unless the present source has been offered one. */
    private Memory.Offer page;

    private long feedAddress;
    private long offerDueNs = NEVER;

    ReaderPage(Memory memory, long keyId) {
        this.memory = memory;
        this.keyId = keyId;
    }

    /** Negative if the reader has not begun, or has left. */
    public static long position(DirectBuffer page) {
        return page.getLong(POSITION) - 1;
    }

    public static long keyId(DirectBuffer page) {
        return page.getLong(KEY_ID);
    }

    public static long processId(DirectBuffer page) {
        return page.getLong(PROCESS_ID);
    }

    /** The reader has attached to the term buffers of that feed. */
    void offerTo(long feed, long nowNs) {
        feedAddress = feed;
        offerDueNs = NEVER;
        try {
            page = memory.offer(Cluster.readersName(feed), "reader", BYTES);
        } catch (UncheckedIOException _) {
            offerDueNs = nowNs + RETRY_NS;
        }
        if (page != null) {
            page.stopWaiting();
            page.buffer().putLong(KEY_ID, keyId);
            page.buffer().putLong(PROCESS_ID, ProcessHandle.current().pid());
        }
    }

    void setPosition(long position, long nowNs) {
        if (page != null) {
            page.buffer().putLongRelease(POSITION, position + 1);
        } else if (nowNs >= offerDueNs) {
            offerTo(feedAddress, nowNs);
        }
    }

    @Override
    public void close() {
        offerDueNs = NEVER;
        if (page != null) {
            page.buffer().putLongRelease(POSITION, 0);
            page.close();
            page = null;
        }
    }
}
