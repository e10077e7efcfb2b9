package io.kestrel.chost;

import io.kestrel.log.os.LibcFunction;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The memory that one C gateway or subscriber shares with the relay, as c/src/region.h lays it out. The library may change any byte at any
 * time. So a value is read once, and checked before it is used, and what the relay has written there is never read back.
 * A field that release 0.3.0 lacks is 0 if the library or the relay is of that release.
 */
final class Region {
    static final int VERSION = 1;
    static final int SMALL_RING_BYTES = 1 << 20;
    static final int LARGE_RING_BYTES = 4 << 20;
    /** A record that starts near a ring's end runs on into this, so none wraps. */
    static final int OVERHANG_BYTES = 68 << 10;

    static final int SMALL_RING = 4096;
    static final int LARGE_RING = SMALL_RING + SMALL_RING_BYTES + OVERHANG_BYTES;
    static final int BYTES = LARGE_RING + LARGE_RING_BYTES + OVERHANG_BYTES;

    static final int ATTACHED = 0;
    static final int CLOSED = 1;

    private static final int LIBRARY_STATE = 4;
    private static final int POLLED_NS = 8;
    private static final int OFFERED = 128;
    private static final int CONSUMED = 256;
    private static final int FIRST_OFFER = 264;
    private static final int LIBRARY_SLEEPS = 384;
    private static final int RELAY_SLEEPS = 388;
    private static final int PRODUCED = 512;
    private static final int PULSE_NS = 640;
    private static final int LEVEL_NS = 648;
    private static final int IS_DROPPED = 656;
    private static final int CREDIT_BYTES = 768;

    private static final LibcFunction SYSCALL = LibcFunction.named("syscall");
    private static final int FUTEX = LibcFunction.AARCH64 ? 98 : 202;
    private static final int FUTEX_WAIT = 0;
    private static final int FUTEX_WAKE = 1;

    final UnsafeBuffer buffer;
    private final UnsafeBuffer timespec = new UnsafeBuffer(ByteBuffer.allocateDirect(2 * Long.BYTES));

    Region(UnsafeBuffer buffer) {
        this.buffer = buffer;
    }

    static int padded(int bytes) {
        return (bytes + 7) & ~7;
    }

    int version() {
        return buffer.getInt(0);
    }

    /** {@link #ATTACHED}, {@link #CLOSED}, or anything else for a library that has moved to another region. */
    int libraryState() {
        return buffer.getIntVolatile(LIBRARY_STATE);
    }

    /** Changes while the program polls. */
    long pollMark() {
        return buffer.getLongVolatile(POLLED_NS);
    }

    long offered() {
        return buffer.getLongVolatile(OFFERED);
    }

    long consumed() {
        return buffer.getLongVolatile(CONSUMED);
    }

    /** The oldest offer that the library still kept when it had consumed that much. */
    long firstOffer() {
        return buffer.getLongVolatile(FIRST_OFFER);
    }

    /** How much a gateway may have unanswered; never 0. */
    void setCredit(long bytes) {
        buffer.putLongRelease(CREDIT_BYTES, bytes);
    }

    /** There is no fence before the flag is read, for the reason that kestrel_link_publish gives. */
    void publish(long produced) {
        buffer.putLongRelease(PRODUCED, produced);
        if (buffer.getIntVolatile(LIBRARY_SLEEPS) != 0) {
            buffer.putIntVolatile(LIBRARY_SLEEPS, 0);
            SYSCALL.call(FUTEX, buffer.addressOffset() + PRODUCED, FUTEX_WAKE, 1, 0, 0);
        }
    }

    /** Sleeps for under a second, or until the library's offers no longer end there. */
    void awaitOffer(long offered, long timeoutNs) {
        timespec.putLong(Long.BYTES, timeoutNs);
        buffer.putIntVolatile(RELAY_SLEEPS, 1);
        SYSCALL.call(
                FUTEX,
                buffer.addressOffset() + OFFERED,
                FUTEX_WAIT,
                offered & 0xFFFF_FFFFL,
                timespec.addressOffset(),
                0);
        buffer.putIntRelease(RELAY_SLEEPS, 0);
    }

    void pulse(long bootNs) {
        buffer.putLongVolatile(PULSE_NS, bootNs);
    }

    /** When a subscriber's ring last had all that there was; 0 if it has fallen behind since. */
    void setLevel(long bootNs) {
        buffer.putLongVolatile(LEVEL_NS, bootNs);
    }

    /** Tells the library that nothing more will come here. */
    void drop() {
        buffer.putIntVolatile(IS_DROPPED, 1);
    }
}
