import org.agrona.DirectBuffer;

/** Hashes that cost a few nanoseconds a message. They detect accidents, and are not meant to resist forgery. */
final class Hashes {
    private Hashes() {}

    /** MurmurHash3's finalizer. */
    static long mix(long value) {
        long mixed = (value ^ value >>> 33) * 0xFF51AFD7ED558CCDL;
        mixed = (mixed ^ mixed >>> 33) * 0xC4CEB9FE1A85EC53L;
        return mixed ^ mixed >>> 33;
    }

    static long digest(long topic, DirectBuffer bytes, int offset, int length) {
        long digest = mix(topic) + length;
        int at = 0;
        for (; at + Long.BYTES <= length; at += Long.BYTES) {
            digest = Long.rotateLeft((digest ^ bytes.getLong(offset + at)) * 0x9FB21C651E98DF25L, 29);
        }
        for (; at < length; at++) {
            digest = mix(digest ^ bytes.getByte(offset + at));
        }
        return digest;
    }

    /** Extends the hash of a run of deliveries by one more, so that a gap, a repeat or a swap changes the result. */
    static long chain(long hash, long id, long position, long digest, long timestampNs, long number) {
        return mix(hash + mix(mix(mix(id) + position) + digest) + mix(mix(timestampNs) + number));
    }
}
