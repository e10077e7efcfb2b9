package io.kestrel.archive;

import io.kestrel.log.Algorithms;
import java.security.MessageDigest;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Computes one SHA-256 after another without allocating for the bytes. It belongs to one thread. */
public final class Hasher {
    private static final int SCRATCH_BYTES = 4096;
    private static final int BYTES_WITHOUT_GIVING_WAY = 32 << 10;

    private MessageDigest sha256 = Algorithms.sha256();
    private final byte[] scratch = new byte[SCRATCH_BYTES];
    private final Runnable giveWay;

    public Hasher() {
        this(() -> {});
    }

    /** @param giveWay is run every few tens of microseconds */
    public Hasher(Runnable giveWay) {
        this.giveWay = giveWay;
    }

    public void reset() {
        sha256.reset();
    }

    /** The hash of just those bytes. */
    public Hash hash(DirectBuffer buffer, int offset, int bytes) {
        reset();
        add(buffer, offset, bytes);
        return finish();
    }

    /** The hash of the stream from a stride's start up to {@code end}, read through that buffer. Null if some cannot be read. */
    public Hash hash(Strides strides, long from, long end, UnsafeBuffer stride) {
        reset();
        for (long at = from; at < end; at += stride.capacity()) {
            int bytes = (int) Math.min(stride.capacity(), end - at);
            if (strides.read(at, stride) < bytes) {
                return null;
            }
            add(stride, bytes);
        }
        return finish();
    }

    public void add(DirectBuffer buffer, int bytes) {
        add(buffer, 0, bytes);
    }

    private void add(DirectBuffer buffer, int offset, int bytes) {
        for (int at = 0; at < bytes; at += SCRATCH_BYTES) {
            if (at % BYTES_WITHOUT_GIVING_WAY == 0) {
                giveWay.run();
            }
            int part = Math.min(SCRATCH_BYTES, bytes - at);
            buffer.getBytes(offset + at, scratch, 0, part);
            sha256.update(scratch, 0, part);
        }
    }

    /** A copy of the state so far, from which another hasher can {@link #resume}. */
    MessageDigest save() {
        try {
            return (MessageDigest) sha256.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("the JDK's SHA-256 can be cloned", e);
        }
    }

    /** Goes on from that state, which nobody else may use afterwards. */
    void resume(MessageDigest saved) {
        sha256 = saved;
    }

    public Hash finish() {
        return Hash.read(new UnsafeBuffer(sha256.digest()), 0);
    }

    static Hash of(Hash first, Hash second) {
        MessageDigest sha256 = Algorithms.sha256();
        sha256.update(first.bytes());
        return Hash.read(new UnsafeBuffer(sha256.digest(second.bytes())), 0);
    }
}
