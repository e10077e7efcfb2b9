package io.kestrel.log;

import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes an index of the published messages in {@link TermBuffers}, by which a {@link MessagePicker} in another process touches only its own.
 * Nothing depends on it: where it is absent, late, torn or damaged, readers copy and verify whole batches. See journal/an-index-for-a-host.md.
 *
 * <p>The stream is cut into pages, and the batches that start in one page are a <i>run</i>. A run's record lies at a quarter of its page's
 * position, so a reader finds it without a search. The record has a header, then a tag for each message, and then an entry for each, with the
 * message's place and a check of its own. One checksum covers the header and the tags, which are all that every reader must read.
 */
public final class TermIndex {
    static final int CRC = 0;
    static final int MESSAGES = 4;
    static final int START = 8;
    static final int MESSAGES_BEFORE = 16;
    static final int LENGTH = 24;
    /** From the run's start. */
    static final int LAST_BATCH = 28;

    static final int LAST_CRC = 32;
    static final int TAGS = 40;
    static final int TAG_BYTES = Integer.BYTES;
    static final int ENTRY_BYTES = Long.BYTES;

    /** An entry has its frame's offset in the run in so many bits, and above those its batch's. Both count in words. */
    static final int FRAME_BITS = 18;

    /** A run whose frames have under 48 bytes on average does not fit its place. */
    static final int STREAM_BYTES_PER_BYTE = 4;

    /** A reader walks the last page, which is not complete. For each of the others it waits for memory a few times. */
    private static final int MAX_PAGE_BYTES = 32 << 10;

    private static final int MIN_PAGES_PER_STRIDE = 8;

    private final TermBuffers terms;
    private final Ring records;
    private final int pageBytes;
    private final Chain chain;
    private final BatchRun frames = new BatchRun();
    private final CRC32C crc32c = new CRC32C();
    private final UnsafeBuffer copy;
    private final UnsafeBuffer record;
    private final UnsafeBuffer entries;

    private long restarts = -1;
    private int messages;

    public TermIndex(TermBuffers terms, UnsafeBuffer region, Geometry geometry) {
        this.terms = terms;
        this.records = new Ring(region);
        this.pageBytes = pageBytes(geometry);
        this.chain = new Chain(geometry);
        // A run's last batch starts in its page, and is at most a stride long.
        int mostMessages = (pageBytes + geometry.strideBytes()) / Frame.HEADER_BYTES;
        this.copy = new UnsafeBuffer(new byte[geometry.strideBytes()]);
        this.record = new UnsafeBuffer(new byte[TAGS + mostMessages * TAG_BYTES]);
        this.entries = new UnsafeBuffer(new byte[mostMessages * ENTRY_BYTES]);
    }

    public static int regionBytes(TermBuffers terms) {
        return terms.ring().capacity() / STREAM_BYTES_PER_BYTE;
    }

    static int pageBytes(Geometry geometry) {
        return Math.min(MAX_PAGE_BYTES, geometry.strideBytes() / MIN_PAGES_PER_STRIDE);
    }

    static int checksum(CRC32C crc32c, byte[] array, int offset, int length) {
        crc32c.reset();
        crc32c.update(array, offset, length);
        return (int) crc32c.getValue();
    }

    /** Binds a frame's bytes to its batch's header, to its place, and to its rank in the run, from which readers take its number. */
    static long entry(int batch, int frame, int rank, int headerCrc, int frameCrc) {
        int place = batch / Frame.ALIGNMENT << FRAME_BITS | frame / Frame.ALIGNMENT;
        return (long) (frameCrc + headerCrc + (place ^ Integer.reverse(rank))) << Integer.SIZE | place;
    }

    /** For the buffers' writer, after it has published. */
    public void update() {
        if (restarts != terms.restarts()) {
            restarts = terms.restarts();
            chain.startAt(terms.floor());
        }
        long commit = terms.commit();
        while (commit - (chain.position() & -pageBytes) >= pageBytes) {
            indexRun(commit);
        }
    }

    /** Works on a verified copy, or damage to shared memory would be given a valid check. */
    private void indexRun(long commit) {
        long start = chain.position();
        long page = start & -pageBytes;
        boolean isPlain = true;
        messages = 0;
        while (chain.position() < page + pageBytes) {
            long at = chain.position();
            int length =
                    Math.clamp(terms.ring().getInt(at + Batch.LENGTH), 0, (int) Math.min(commit - at, copy.capacity()));
            if (!terms.copy(at, copy, 0, length) || chain.extendWithCopy(copy, 0, length) != Chain.Link.JOINED) {
                chain.startAt(commit);
                return;
            }
            isPlain = isPlain && addBatch((int) (at - start), length);
        }
        int headBytes = TAGS + messages * TAG_BYTES;
        long roomBytes = ((chain.position() & -pageBytes) - page) / STREAM_BYTES_PER_BYTE;
        if (isPlain && headBytes + messages * ENTRY_BYTES <= roomBytes) {
            record.putInt(MESSAGES, messages);
            record.putLong(START, start);
            record.putInt(LENGTH, (int) (chain.position() - start));
            record.putInt(LAST_BATCH, (int) (chain.batch().position() - start));
            record.putInt(LAST_CRC, chain.batch().crc());
            record.putInt(CRC, checksum(crc32c, record.byteArray(), MESSAGES, headBytes - MESSAGES));
            records.put(page / STREAM_BYTES_PER_BYTE + headBytes, entries, 0, messages * ENTRY_BYTES);
            records.put(page / STREAM_BYTES_PER_BYTE, record, 0, headBytes);
        }
    }

    /** Returns false if the batch has a record that a subscriber may have to act on, so that its run must be read whole. */
    private boolean addBatch(int batch, int length) {
        frames.wrap(copy, 0, length);
        frames.nextBatch();
        if (batch == 0) {
            record.putLong(MESSAGES_BEFORE, frames.messagesBefore());
        }
        int headerCrc = checksum(crc32c, copy.byteArray(), 0, Batch.HEADER_BYTES);
        while (frames.nextFrame()) {
            if (Frame.isMessage(frames.type())) {
                int frame = frames.payloadOffset() - Frame.HEADER_BYTES;
                int frameCrc = checksum(crc32c, copy.byteArray(), frame, Frame.bytes(frames.payloadBytes()));
                record.putInt(TAGS + messages * TAG_BYTES, Filter.tag(frames.client(), frames.topic()));
                entries.putLong(messages * ENTRY_BYTES, entry(batch, batch + frame, messages, headerCrc, frameCrc));
                messages++;
            } else if (frames.type() != Frame.MARKER && frames.type() != Frame.TIME) {
                return false;
            }
        }
        return true;
    }
}
