package io.kestrel.log;

import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies only the messages that may pass a filter out of {@link TermBuffers}, by their {@link TermIndex}. It trusts neither: the tags must have
 * their checksum, the run must be the one that the buffers hold now, and each copy must have its own check.
 *
 * <p>What it makes has the form of whole batches, with every message at its own offset. {@link Frame#SKIPPED} frames and empty batches span the rest.
 */
public final class MessagePicker {
    /** A reader that wants more than one message in so many is quicker with whole batches. */
    private static final int MIN_MESSAGES_PER_PICK = 4;
    /** Enough for a usual frame, wherever it starts in a cache line. */
    private static final int PREFETCHED_FRAME_BYTES = 200;

    private static final int PREFETCHED_RECORD_BYTES = 1024;
    private static final int PREFETCHED_PAGES = 16;

    /** What {@link #pick} last made. */
    public final UnsafeBuffer run = new UnsafeBuffer(new byte[0]);

    private final TermBuffers terms;
    private final Ring records;
    private final int pageBytes;
    private final CRC32C crc32c = new CRC32C();
    private final UnsafeBuffer record = new UnsafeBuffer(new byte[0]);

    /** Of the present run's messages that may pass. */
    private int[] ranks = {};

    private long[] entries = {};
    private int picks;
    private long start;
    private long firstEntry;
    private long declinedPage = -1;
    /** How much of {@link #run} has been made, and where its last real batch ends. */
    private int made;

    private int batchEnd;
    /** Keeps the loads that only warm the cache. */
    @SuppressWarnings("unused")
    private int prefetched;

    private long prefetchedEnd;

    public MessagePicker(TermBuffers terms, UnsafeBuffer index, Geometry geometry) {
        this.terms = terms;
        this.records = new Ring(index);
        this.pageBytes = TermIndex.pageBytes(geometry);
    }

    /**
     * Fills {@link #run} from the start of the run that holds the chain's next batch, and returns its length. Returns 0 if that
     * batch must be read whole. The chain moves only with {@link #pass}.
     */
    public int pick(Chain chain, Filter filter, long commit) {
        long page = chain.position() & -pageBytes;
        if (page == declinedPage || commit < page + pageBytes) {
            return 0;
        }
        if (page >= prefetchedEnd) {
            prefetchRuns(page, commit);
        }
        boolean isPicked = readRecord(page, chain, commit) && choose(filter) && copyPicks();
        declinedPage = isPicked ? declinedPage : page;
        return isPicked ? made : 0;
    }

    /** Moves the chain past what has just been picked. */
    public void pass(Chain chain) {
        chain.skipTo(start + made, record.getInt(TermIndex.LAST_CRC));
    }

    /** The last batch's checksum covers the whole run, so a record that outlived a restart of the buffers cannot pass for what they hold now. */
    private boolean readRecord(long page, Chain chain, long commit) {
        long at = page / TermIndex.STREAM_BYTES_PER_BYTE;
        int messages = records.getInt(at + TermIndex.MESSAGES);
        if (messages < 0 || messages > Math.min(commit - page, 2 * Geometry.MAX_STRIDE_BYTES) / Frame.HEADER_BYTES) {
            return false;
        }
        int bytes = TermIndex.TAGS + messages * TermIndex.TAG_BYTES;
        makeRoom(record, bytes);
        records.get(at, record, 0, Math.min(bytes, records.capacity()));
        start = record.getLong(TermIndex.START);
        firstEntry = at + bytes;
        int crc = TermIndex.checksum(crc32c, record.byteArray(), TermIndex.MESSAGES, bytes - TermIndex.MESSAGES);
        return crc == record.getInt(TermIndex.CRC)
                && start >= page
                && start <= chain.position()
                && start + record.getInt(TermIndex.LENGTH) <= commit
                && chain.endsWith(terms.ring().getInt(chain.position() + Batch.PREVIOUS_CRC))
                && terms.ring().getInt(start + record.getInt(TermIndex.LAST_BATCH) + Batch.CRC)
                        == record.getInt(TermIndex.LAST_CRC)
                && start >= terms.floor();
    }

    private boolean choose(Filter filter) {
        int messages = record.getInt(TermIndex.MESSAGES);
        if (ranks.length < messages) {
            ranks = new int[2 * messages];
            entries = new long[2 * messages];
        }
        picks = filter.sift(record.byteArray(), TermIndex.TAGS, messages, ranks);
        return (picks - 1) * MIN_MESSAGES_PER_PICK <= messages;
    }

    /** Touches the records and the page tables of the next runs. These loads overlap, whereas each run would wait for its own. */
    private void prefetchRuns(long page, long commit) {
        long end = Math.min(commit & -pageBytes, page + (long) PREFETCHED_PAGES * pageBytes);
        for (long next = page; next < end; next += pageBytes) {
            prefetched += terms.ring().getInt(next)
                    + records.prefetch(next / TermIndex.STREAM_BYTES_PER_BYTE, PREFETCHED_RECORD_BYTES);
        }
        prefetchedEnd = end;
    }

    private void prefetchPicks() {
        for (int i = 0; i < picks; i++) {
            entries[i] = entryOf(ranks[i]);
        }
        for (int i = 0; i < picks; i++) {
            prefetched += terms.ring().prefetch(start + frameOf(entries[i]), PREFETCHED_FRAME_BYTES)
                    + terms.ring().getInt(start + batchOf(entries[i]))
                    + terms.ring().getInt(start + batchOf(entries[i]) + Batch.MESSAGES_BEFORE);
        }
    }

    private boolean copyPicks() {
        int length = record.getInt(TermIndex.LENGTH);
        long messagesBefore = record.getLong(TermIndex.MESSAGES_BEFORE);
        long counted = messagesBefore;
        int headerCrc = 0;
        makeRoom(run, length + Frame.HEADER_BYTES);
        made = 0;
        batchEnd = 0;
        prefetchPicks();
        for (int i = 0; i < picks; i++) {
            int rank = ranks[i];
            long entry = entries[i];
            int batch = batchOf(entry);
            int frame = frameOf(entry);
            if (batch >= batchEnd) {
                if (batch > length - Batch.HEADER_BYTES) {
                    return false;
                }
                skipToBatch(batch, counted, counted);
                terms.ring().get(start + batch, run, batch, Batch.HEADER_BYTES);
                headerCrc = TermIndex.checksum(crc32c, run.byteArray(), batch, Batch.HEADER_BYTES);
                counted = run.getLong(batch + Batch.MESSAGES_BEFORE);
                made = batch + Batch.HEADER_BYTES;
                batchEnd = batch + run.getInt(batch + Batch.LENGTH);
            }
            int bytes = Frame.bytes(Frame.payloadBytesOf(terms.ring().getInt(start + frame)));
            if (frame < made || frame + bytes > Math.min(batchEnd, length)) {
                return false;
            }
            skipFrames(frame, messagesBefore + rank - counted);
            terms.ring().get(start + frame, run, frame, bytes);
            int frameCrc = TermIndex.checksum(crc32c, run.byteArray(), frame, bytes);
            if (entry != TermIndex.entry(batch, frame, rank, headerCrc, frameCrc)) {
                return false;
            }
            made = frame + bytes;
            counted = messagesBefore + rank + 1;
        }
        skipToBatch(length, counted, messagesBefore + record.getInt(TermIndex.MESSAGES));
        return terms.hasKept(start);
    }

    /** Ends the present batch, and spans the others before that offset with an empty one. */
    private void skipToBatch(int batch, long counted, long messagesBefore) {
        skipFrames(batchEnd, messagesBefore - counted);
        if (batch > batchEnd) {
            run.putInt(batchEnd + Batch.LENGTH, batch - batchEnd);
            run.putLong(batchEnd + Batch.POSITION, start + batchEnd);
            run.putLong(batchEnd + Batch.MESSAGES_BEFORE, messagesBefore);
            run.putInt(batchEnd + Batch.HEADER_BYTES, 0);
        }
        made = batch;
    }

    private void skipFrames(int end, long messages) {
        if (end - made >= Frame.HEADER_BYTES) {
            Frame.putSkipped(run, made, end - made, (int) messages, false);
        }
    }

    /** Four bytes at a time, since entries follow the tags at any multiple of that. */
    private long entryOf(int rank) {
        long at = firstEntry + (long) rank * TermIndex.ENTRY_BYTES;
        return (long) records.getInt(at + Integer.BYTES) << Integer.SIZE | Integer.toUnsignedLong(records.getInt(at));
    }

    private static void makeRoom(UnsafeBuffer buffer, int bytes) {
        if (buffer.capacity() < bytes) {
            buffer.wrap(new byte[2 * bytes]);
        }
    }

    private static int batchOf(long entry) {
        return ((int) entry >>> TermIndex.FRAME_BITS) * Frame.ALIGNMENT;
    }

    private static int frameOf(long entry) {
        return ((int) entry & (1 << TermIndex.FRAME_BITS) - 1) * Frame.ALIGNMENT;
    }
}
