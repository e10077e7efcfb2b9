package io.kestrel.server.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.Topic;
import io.kestrel.transport.Extracts;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractEncoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends one filtered reader its {@link Extracts}. Of each batch that has something for the reader, it sends the header, the wanted frames, and a
 * {@link Frame#SKIPPED} header for each gap before one of those. That image is the same from every source, wherever the datagrams cut it.
 */
final class ExtractSender {
    /** While nothing is for the reader, it is told of the stream's progress only this often. */
    private static final long PROGRESS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long NARROW_PATH_NS = TimeUnit.MINUTES.toNanos(1);

    private final Feed feed;
    private final Wire wire;
    private final Session session;
    private final Filter filter;
    private final Filter readable;
    private final ExtractEncoder extract = new ExtractEncoder();
    private final Batch batch = new Batch();
    private final Batch boundary = new Batch();
    private final UnsafeBuffer header = new UnsafeBuffer(new byte[Batch.HEADER_BYTES]);
    private long narrowUntilNs = Long.MIN_VALUE;
    private long progressDueNs = Long.MIN_VALUE;
    /** The last range that was found to be empty and was held back, so that it is not scanned again. */
    private long emptyFrom = -1;

    private long emptyTo;
    private long sentBytes;

    // The present call's.
    private StrideIndex index;
    private int datagramBytes;
    private int flow;
    private boolean isFromArchive;
    private long sentEnd;
    private long wantedEnd;

    // The open datagram's.
    private boolean isOpen;
    private long sampleEnd;
    private long runEnd;
    private int runAt;

    /** The session's key must allow the filter. */
    ExtractSender(Feed feed, Session session, Filter filter) {
        this.feed = feed;
        this.wire = feed.wire;
        this.session = session;
        this.filter = filter;
        this.readable = session.grant().readable();
    }

    /** How much its datagrams have held in all. */
    long sentBytes() {
        return sentBytes;
    }

    /**
     * Covers the stream from that position towards {@code end}, and returns how much it covered.
     *
     * @param budgetBytes once its datagrams hold so much, it stops at the end of a frame
     * @param mayWait nothing follows {@code end} yet, so an empty range need not be reported at once
     */
    int send(StrideIndex source, long position, long end, int budgetBytes, boolean mayWait, long nowNs) {
        index = source;
        datagramBytes = nowNs < narrowUntilNs ? Wire.MIN_DATAGRAM_BYTES : session.datagramBytes();
        sentEnd = position;
        wantedEnd = end;
        long stopAtBytes = sentBytes + budgetBytes;
        long at = position == emptyFrom ? emptyTo : position;
        while (at < wantedEnd && (at = index.firstCandidate(at, filter)) < wantedEnd) {
            putBatch(at, stopAtBytes);
            at = batch.end();
        }
        if (isOpen) {
            finish(Math.min(wantedEnd, sampleEnd));
        }
        progressDueNs = sentEnd > position ? nowNs + PROGRESS_GAP_NS : progressDueNs;
        if (mayWait && wantedEnd == end && nowNs < progressDueNs) {
            emptyFrom = sentEnd;
            emptyTo = end;
        } else if (sentEnd < wantedEnd) {
            begin(wantedEnd - 1);
            finish(wantedEnd);
            progressDueNs = nowNs + PROGRESS_GAP_NS;
        }
        return (int) (sentEnd - position);
    }

    /**
     * For the next minute, datagrams keep to the size that every path carries. The send window's search for the path's size cannot serve
     * here, because it goes by how much of the stream a datagram covers, and a short extract may cover any amount.
     */
    void suspectNarrowPath(long nowNs) {
        narrowUntilNs = nowNs + NARROW_PATH_NS;
    }

    /** Labels the datagrams of the next {@link #send}. */
    void label(int newFlow, boolean comesFromArchive) {
        emptyFrom = newFlow == flow ? emptyFrom : -1;
        flow = newFlow;
        isFromArchive = comesFromArchive;
    }

    private void putBatch(long position, long stopAtBytes) {
        batch.wrap(index.bytes, offsetOf(position));
        long keptEnd = position;
        int skippedMessages = 0;
        boolean isTimeUncertain = false;
        while (keptEnd < wantedEnd && batch.nextFrame()) {
            if (!isWanted()) {
                skippedMessages += batch.isMessage() ? 1 : 0;
                isTimeUncertain |= batch.type() == Frame.UNCERTAIN_TIMESTAMP;
                continue;
            }
            if (keptEnd == position) {
                header.putBytes(0, index.bytes, offsetOf(position), Batch.HEADER_BYTES);
                Batch.eraseChecksums(header, 0);
                keptEnd += Batch.HEADER_BYTES;
                put(position, keptEnd, header, 0);
            }
            if (keptEnd < batch.framePosition()) {
                Frame.putSkipped(header, 0, (int) (batch.framePosition() - keptEnd), skippedMessages, isTimeUncertain);
                put(keptEnd, keptEnd + Frame.HEADER_BYTES, header, 0);
                skippedMessages = 0;
            }
            keptEnd = batch.frameEnd();
            put(batch.framePosition(), keptEnd, index.bytes, offsetOf(batch.framePosition()));
            wantedEnd = sentBytes >= stopAtBytes ? Math.min(wantedEnd, keptEnd) : wantedEnd;
        }
    }

    private boolean isWanted() {
        if (batch.isMessage()) {
            return filter.passes(batch.client(), batch.topic());
        }
        return filter.passesEvents()
                && Frame.isEvent(batch.type())
                && (batch.type() == Frame.TIME_EVENT || readable.passes(batch.client(), Topic.NONE));
    }

    /** Adds whatever of that piece of the image lies in the wanted range. */
    private void put(long start, long end, DirectBuffer from, int offset) {
        for (long at = Math.max(start, sentEnd); at < Math.min(end, wantedEnd); ) {
            if (isOpen && (at >= sampleEnd || roomBytes() <= Extracts.RUN_HEADER_BYTES)) {
                finish(Math.min(at, sampleEnd));
            }
            if (!isOpen) {
                begin(at);
            }
            if (at != runEnd) {
                runAt = extend(Extracts.RUN_HEADER_BYTES);
                wire.out().putInt(runAt, (int) (at - sentEnd));
            }
            runEnd = Math.min(Math.min(end, wantedEnd), Math.min(sampleEnd, at + roomBytes()));
            wire.out().putBytes(extend((int) (runEnd - at)), from, offset + (int) (at - start), (int) (runEnd - at));
            wire.out()
                    .putInt(
                            runAt + Integer.BYTES,
                            (int) (runEnd - sentEnd) - wire.out().getInt(runAt));
            at = runEnd;
        }
    }

    /** A datagram has one commit time, which is that of its first bytes that are not zeros. */
    private void begin(long firstRun) {
        CommitTimes.Sample committed = feed.commitTimes.covering(firstRun);
        wire.begin(extract)
                .session(session.id())
                .position(sentEnd)
                .committedNs(committed.timeNs)
                .flow(flow)
                .fromArchive(Wire.flag(isFromArchive));
        sentBytes += ExtractEncoder.BLOCK_LENGTH;
        sampleEnd = committed.end;
        runEnd = -1;
        isOpen = true;
    }

    private void finish(long end) {
        if (end == index.end()) {
            extract.boundary(end).messagesBefore(index.messagesBeforeEnd());
        } else {
            boundary.wrap(index.bytes, offsetOf(index.batchAt(end)));
            extract.boundary(boundary.position()).messagesBefore(boundary.messagesBefore());
        }
        extract.length((int) (end - sentEnd));
        session.send(wire, feed.socket);
        sentEnd = end;
        isOpen = false;
    }

    private int extend(int bytes) {
        sentBytes += bytes;
        return wire.extend(bytes);
    }

    private int roomBytes() {
        return wire.roomWithin(datagramBytes);
    }

    private int offsetOf(long position) {
        return (int) (position - index.stride());
    }
}
