import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file of the record. Each row has five little-endian longs, and an ID packs a client, a {@link Kind} and a number.
 *
 * <pre>
 * stream      a message or event    ID, position, digest, timestamp, topic
 * *.outcomes  an offer or opening   ID, position, digest, three times, the highest position acknowledged before it
 * *.offers    the same, of recorded.c
 * *.blocks    a run of deliveries   count, first position, hash, 0, 0
 * </pre>
 *
 * The times are when the message was due, accepted and answered, in milliseconds since the load began.
 */
record Rows(MemorySegment memory) {
    static final int ROW_BYTES = 5 * Long.BYTES;
    static final int CLIENTS = 1 << 16;
    static final long NO_TOPIC = -1;

    private static final int TIME_BITS = 21;
    private static final long TIME_MASK = (1 << TIME_BITS) - 1;
    private static final long RETRY_BIT = 1L << 47;
    private static final Kind[] KINDS = Kind.values();
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

    /**
     * kit/peak/doctoring.py repeats this list. A message is UNSENT if its gateway was held back until it gave up, and
     * CRASHED if it was in flight when its gateway crashed.
     */
    enum Kind {
        MESSAGE,
        OPENED,
        CLOSED,
        SILENT,
        TIME,
        SEQUENCED,
        DUPLICATE,
        REFUSED,
        CONFLICT,
        UNKNOWN,
        UNANSWERED,
        UNSENT,
        CRASHED
    }

    static Rows read(Path path) {
        try (FileChannel file = FileChannel.open(path)) {
            return new Rows(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.global()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static long packId(int client, Kind kind, boolean isRetry, long seq) {
        return (long) client << 48 | (isRetry ? RETRY_BIT : 0) | (long) kind.ordinal() << 40 | seq;
    }

    static long packTimes(long dueNs, long acceptedNs, long answeredNs) {
        return (dueNs / 1_000_000) << (2 * TIME_BITS) | (acceptedNs / 1_000_000) << TIME_BITS | answeredNs / 1_000_000;
    }

    int size() {
        return Math.toIntExact(memory.byteSize() / ROW_BYTES);
    }

    long id(int row) {
        return get(row, 0);
    }

    int client(int row) {
        return (int) (id(row) >>> 48);
    }

    Kind kind(int row) {
        return KINDS[(int) (id(row) >>> 40) & 0x7F];
    }

    boolean isRetry(int row) {
        return (id(row) & RETRY_BIT) != 0;
    }

    int seq(int row) {
        return Math.toIntExact(id(row) & ((1L << 40) - 1));
    }

    long position(int row) {
        return get(row, 1);
    }

    long digest(int row) {
        return get(row, 2);
    }

    long timestampNs(int row) {
        return get(row, 3);
    }

    long topic(int row) {
        return get(row, 4);
    }

    int dueMs(int row) {
        return (int) (get(row, 3) >>> (2 * TIME_BITS));
    }

    int acceptedMs(int row) {
        return (int) (get(row, 3) >>> TIME_BITS & TIME_MASK);
    }

    int answeredMs(int row) {
        return (int) (get(row, 3) & TIME_MASK);
    }

    long acknowledgedBefore(int row) {
        return get(row, 4);
    }

    long count(int row) {
        return get(row, 0);
    }

    String describe(int row) {
        return "%s of client %d, number %d, at %d".formatted(kind(row), client(row), seq(row), position(row));
    }

    private long get(int row, int column) {
        return memory.get(LONG, (long) row * ROW_BYTES + (long) column * Long.BYTES);
    }
}
