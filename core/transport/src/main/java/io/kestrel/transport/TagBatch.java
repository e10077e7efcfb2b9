package io.kestrel.transport;

import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes the tags of several short datagrams under one {@link PacketMac} together. They are the same tags that {@link Wire#finish} would
 * make. A call of the JDK's cipher costs far more than a block does, so the whole batch takes two calls. An instance belongs to one thread.
 */
public final class TagBatch {
    public static final int CAPACITY = 64;
    private static final int WORDS_PER_TAG = PacketMac.TAG_BYTES / Long.BYTES;

    private final PacketMac.Scratch scratch = new PacketMac.Scratch();
    private final UnsafeBuffer plain = new UnsafeBuffer(new byte[CAPACITY * PacketMac.TAG_BYTES]);
    private final UnsafeBuffer encrypted = new UnsafeBuffer(new byte[CAPACITY * PacketMac.TAG_BYTES]);
    /** Each datagram's third and fourth sum, which go into its second block. */
    private final long[] laterSums = new long[CAPACITY * WORDS_PER_TAG];

    private PacketMac mac;
    private int words;

    public void begin(PacketMac key) {
        mac = key;
        words = 0;
    }

    /** Adds the datagram that has been begun, as it is now. It may be no longer than the usual MTU. */
    public void add(Wire wire) {
        mac.hash(wire.out(), 0, wire.extend(0), scratch);
        putBlock(words, scratch.sum0, PacketMac.forUse(scratch.sum1, PacketMac.INNER_BLOCK));
        laterSums[words++] = scratch.sum2;
        laterSums[words++] = scratch.sum3;
    }

    public void finish() {
        mac.encryptBlocks(plain.byteArray(), words * Long.BYTES, encrypted.byteArray());
        for (int word = 0; word < words; word += WORDS_PER_TAG) {
            putBlock(word, chained(word), PacketMac.forUse(chained(word + 1), PacketMac.LAST_BLOCK));
        }
        mac.encryptBlocks(plain.byteArray(), words * Long.BYTES, encrypted.byteArray());
    }

    /** After {@link #finish}: writes the tag of the datagram with that number, counted from 0. */
    public void putTag(int datagram, MutableDirectBuffer into, int offset) {
        into.putLong(offset, encrypted.getLong(datagram * PacketMac.TAG_BYTES));
        into.putLong(offset + Long.BYTES, encrypted.getLong(datagram * PacketMac.TAG_BYTES + Long.BYTES));
    }

    private long chained(int word) {
        return encrypted.getLong(word * Long.BYTES) ^ laterSums[word];
    }

    private void putBlock(int word, long low, long high) {
        plain.putLong(word * Long.BYTES, low);
        plain.putLong((word + 1) * Long.BYTES, high);
    }
}
