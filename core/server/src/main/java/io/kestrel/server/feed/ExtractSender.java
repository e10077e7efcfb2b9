package io.kestrel.server.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Frame;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.JumboFrames;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractEncoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends one filtered reader its image of the stream, in which all that it does not want is zeros, and does not travel. Of each batch that
 * has something for the reader, the image has the header, the wanted frames, and a {@link Frame#SKIPPED} header for each gap before one of
 * those. It is the same from every source, wherever the datagrams cut it, so gaps and repairs go by positions as for any reader.
 */
final class ExtractSender {
    /** While nothing is for the reader, it is told of the stream's progress only this often. */
    private static final long PROGRESS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** However little is asked for, a datagram may hold this much. Every path carries that. */
    private static final int LEAST_ROOM_BYTES = 256;

    /** Its number among the {@link FilteredReaders}. */
    private final int reader;

    private final Feed feed;
    private final Wire wire;
    private final Session session;
    private final SentLedger ledger;
    private final JumboFrames jumbo;
    private final ExtractEncoder extract = new ExtractEncoder();
    /** The batch that the walk has reached. */
    private final Batch boundary = new Batch();

    private final UnsafeBuffer header = new UnsafeBuffer(new byte[Batch.HEADER_BYTES]);
    private final int flow;
    private long progressDueNs = Long.MIN_VALUE;
    /** Nothing that is wanted lies between what has been sent and here, but the reader has not been told so. */
    private long heldBackEnd;

    // The present call's.
    private StrideIndex index;
    private boolean isFromArchive;
    private boolean isRun;
    private int maxBytes;
    private int leftBytes;
    /** The send window's, of the next datagram; negative for a repair. */
    private long offset;

    private long sentEnd;
    private long wantedEnd;

    // The open datagram's.
    private boolean isOpen;
    private int roomBytes;
    private int freeBytes;
    private long sampleEnd;
    private long runStart;
    private long runEnd;
    private int runAt;

    ExtractSender(Feed feed, Session session, SentLedger ledger, JumboFrames jumbo, int reader, int flow) {
        this.feed = feed;
        this.wire = feed.wire;
        this.session = session;
        this.ledger = ledger;
        this.jumbo = jumbo;
        this.reader = reader;
        this.flow = flow;
    }

    long heldBackEnd() {
        return heldBackEnd;
    }

    /** For the next {@link #send} or {@link #repair}, whose datagrams hold no more than {@code mostBytes} each. Only a run's may be jumbo frames. */
    void readFrom(StrideIndex source, boolean comesFromArchive, int mostBytes, boolean asRun) {
        index = source;
        index.markFor(reader);
        isFromArchive = comesFromArchive;
        maxBytes = mostBytes;
        isRun = asRun;
    }

    /**
     * Covers the stream from the send window's offset towards {@code end}, until it has sent {@code maxBytes} and filled its last datagram.
     * A probe of the path is one datagram, so more go only in a run. Returns how many bytes went.
     *
     * @param mayWait nothing follows {@code end} yet, so an empty range need not be reported at once
     */
    int send(long fromOffset, long end, boolean mayWait) {
        offset = fromOffset;
        leftBytes = isRun ? maxBytes : 1;
        long position = ledger.positionOf(offset);
        putWanted(position, Math.max(position, heldBackEnd), end);
        if (sentEnd == position && mayWait && feed.nowNs < progressDueNs) {
            heldBackEnd = end;
            return 0;
        }
        sendRest();
        progressDueNs = feed.nowNs + PROGRESS_GAP_NS;
        return (int) (offset - fromOffset);
    }

    /** Covers all of that range again. */
    void repair(long position, long end) {
        offset = -1;
        leftBytes = Integer.MAX_VALUE;
        putWanted(position, position, end);
        sendRest();
    }

    /** A frame's {@link Frame#SKIPPED} header depends on the wanted frame before it, so the walk starts with the whole batch. */
    private void putWanted(long position, long emptyUntil, long end) {
        sentEnd = position;
        wantedEnd = end;
        long stride = index.stride();
        boundary.wrap(index.bytes, (int) (index.batchAt(Math.min(emptyUntil, index.end() - 1)) - stride));
        int entry = index.nextWanted(reader, index.entryFrom(boundary.position()));
        int keptEnd = -1;
        int countedMessages = 0;
        for (; entry >= 0 && stride + keptEnd < wantedEnd; entry = index.nextWanted(reader, entry + 1)) {
            int batch = index.batchOffset(entry);
            if (batch >= keptEnd) {
                boundary.wrap(index.bytes, batch);
                header.putBytes(0, index.bytes, batch, Batch.HEADER_BYTES);
                Batch.eraseChecksums(header, 0);
                put(stride + batch, header, 0, Batch.HEADER_BYTES);
                keptEnd = batch + Batch.HEADER_BYTES;
                countedMessages = 0;
            }
            int frame = index.frameOffset(entry);
            int messages = index.messagesBefore(entry);
            if (keptEnd < frame) {
                putSkipped(stride + keptEnd, frame - keptEnd, messages - countedMessages, index.isTimeUncertain(entry));
            }
            keptEnd = index.frameEnd(entry);
            countedMessages = messages + (index.isMessage(entry) ? 1 : 0);
            put(stride + frame, index.bytes, frame, keptEnd - frame);
        }
        if (isOpen) {
            finish(Math.min(wantedEnd, sampleEnd));
        }
    }

    /** Reports the empty range that is left, if there is one. */
    private void sendRest() {
        if (sentEnd < wantedEnd) {
            begin(wantedEnd - 1);
            finish(wantedEnd);
        }
    }

    private void putSkipped(long start, int bytes, int messages, boolean isTimeUncertain) {
        if (fitsWhole(start, Frame.HEADER_BYTES)) {
            Frame.putSkipped(wire.out(), append(start, Frame.HEADER_BYTES), bytes, messages, isTimeUncertain);
        } else {
            Frame.putSkipped(header, 0, bytes, messages, isTimeUncertain);
            put(start, header, 0, Frame.HEADER_BYTES);
        }
    }

    /** Adds whatever of that piece of the image lies in the wanted range. */
    private void put(long start, DirectBuffer from, int fromOffset, int length) {
        if (fitsWhole(start, length)) {
            wire.out().putBytes(append(start, length), from, fromOffset, length);
            return;
        }
        for (long at = Math.max(start, sentEnd); at < Math.min(start + length, wantedEnd); ) {
            if (!isOpen) {
                begin(at);
            } else if (at >= sampleEnd || freeBytes <= Feeds.RUN_HEADER_BYTES) {
                finish(Math.min(at, sampleEnd));
                continue;
            }
            int fitting = freeBytes - (at == runEnd ? 0 : Feeds.RUN_HEADER_BYTES);
            int bytes = (int) (Math.min(Math.min(start + length, wantedEnd), Math.min(sampleEnd, at + fitting)) - at);
            wire.out().putBytes(append(at, bytes), from, fromOffset + (int) (at - start), bytes);
            at += bytes;
        }
    }

    private boolean fitsWhole(long start, int length) {
        return isOpen
                && start >= sentEnd
                && start + length <= Math.min(wantedEnd, sampleEnd)
                && length + Feeds.RUN_HEADER_BYTES <= freeBytes;
    }

    /** Makes room for so many bytes of the image, in the open run if they go on from it. Returns their place in the datagram. */
    private int append(long start, int bytes) {
        if (start != runEnd) {
            runAt = extend(Feeds.RUN_HEADER_BYTES);
            runStart = start;
        }
        runEnd = start + bytes;
        wire.out().putLong(runAt, runStart - sentEnd | runEnd - runStart << Integer.SIZE);
        return extend(bytes);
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
        roomBytes = Math.min(
                isRun ? jumbo.allowedBytes(feed.nowNs) : jumbo.usualBytes(), Math.max(maxBytes, LEAST_ROOM_BYTES));
        freeBytes = roomBytes;
        sampleEnd = committed.end;
        runEnd = -1;
        isOpen = true;
    }

    private void finish(long end) {
        if (end == index.end()) {
            extract.boundary(end).messagesBefore(index.messagesBeforeEnd());
        } else {
            if (end < boundary.position() || end >= boundary.end()) {
                boundary.wrap(index.bytes, (int) (index.batchAt(end) - index.stride()));
            }
            extract.boundary(boundary.position()).messagesBefore(boundary.messagesBefore());
        }
        extract.length((int) (end - sentEnd));
        if (freeBytes <= Feeds.RUN_HEADER_BYTES) {
            // The kernel takes datagrams as one message only while their sizes are equal. Its tag will follow these
            // zeros.
            wire.out().putLong(extend(freeBytes), 0);
        }
        session.send(wire, feed.socket);
        int bytes = Feeds.weightOfExtract(roomBytes - freeBytes);
        if (offset >= 0) {
            jumbo.onSent(offset, bytes);
            ledger.add(offset, bytes, end);
            offset += bytes;
            leftBytes = ledger.makeRoom() ? leftBytes : 0;
        }
        leftBytes -= bytes;
        sentEnd = end;
        wantedEnd = leftBytes > 0 ? wantedEnd : end;
        isOpen = false;
    }

    private int extend(int bytes) {
        freeBytes -= bytes;
        return wire.extend(bytes);
    }
}
