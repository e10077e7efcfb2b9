package io.kestrel.client.feed;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.Ring;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;
import io.kestrel.transport.wire.SupplyDecoder;

/**
 * Puts the bytes that an {@link Upstream}'s source sends into the owner's ring. A flow is one run of bytes from one source. Each has a
 * new ID, so that late datagrams of an earlier flow are dropped.
 */
final class FlowReceiver {
    final ReceiveWindow window = new ReceiveWindow();
    final CommitTimes commitTimes = new CommitTimes();

    /** Null unless the sources filter the stream. */
    ExtractReceiver extracts;

    private final Wire wire;
    private final SupplyDecoder supply = new SupplyDecoder();

    /** The datagrams of one turn have the same commit time, so only their end goes into {@link #commitTimes}. */
    private long unrecordedEnd;

    private long unrecordedNs;
    private long archiveEnd;
    private long suppliedNs;
    private Ring ring;
    private int id;

    /** The ring is free up to this position. A filtered flow has room of its own. */
    long limit;

    /** Whether the source is at the end of a long path, and has been told so. */
    boolean isFar;

    FlowReceiver(Wire wire) {
        this.wire = wire;
    }

    void start(Ring into, long position) {
        ring = into;
        window.restartAt(position);
        limit = position;
        ring.rewindTo(0);
        if (extracts != null) {
            extracts.restartAt(position);
        }
        archiveEnd = 0;
    }

    /** Begins a new flow at the first byte that is missing. */
    void renew() {
        id++;
        window.restartAt(extracts == null ? window.received() : extracts.dropUnfinished());
    }

    /** Grows by the bytes that come in order. */
    long progress() {
        return extracts == null ? window.received() : extracts.joinedBytes();
    }

    /** How many more bytes may come. */
    int roomBytes() {
        return extracts == null ? (int) Math.max(0, limit - window.received()) : extracts.roomBytes();
    }

    /** The source says how far it has sent, which reveals a loss with nothing behind it. */
    void onSent(long position, long nowNs) {
        window.onSent(extracts == null ? Math.min(position, limit) : position, nowNs);
    }

    void stop() {
        ring = null;
        if (extracts != null) {
            extracts.pause();
        }
    }

    /** Replaces any earlier one, whose loan is given back. Null stands for none. */
    void setExtracts(ExtractReceiver other) {
        if (extracts != null) {
            extracts.close();
        }
        extracts = other;
    }

    boolean isOn() {
        return ring != null;
    }

    /** Null unless {@link #isOn}. */
    Ring ring() {
        return ring;
    }

    int id() {
        return id;
    }

    /** When bytes last came. */
    long suppliedNs() {
        return suppliedNs;
    }

    boolean cameFromArchive(long position) {
        return position < archiveEnd;
    }

    void onSupply(FeedSource source, long nowNs) {
        if (isOn() && wire.read(supply) && supply.flow() == id && take(supply, source, nowNs)) {
            onSupplied(source, supply.fromArchive() != 0 ? supply.position() + wire.restBytes() : 0, nowNs);
        }
    }

    /** Stores the open datagram's bytes, and returns whether any were new. By itself this is no sign that the session lives, as they may have come by multicast. */
    boolean take(SupplyDecoder block, FeedSource source, long nowNs) {
        int bytes = wire.restBytes();
        boolean isNew = window.accept(block.position(), wire.in(), wire.restOffset(), bytes, ring, limit, nowNs);
        if (isNew) {
            noteCommit(block.position() + bytes, source.clock.toLocalNs(block.committedNs()));
        }
        return isNew;
    }

    void onExtract(FeedSource source, long nowNs) {
        ExtractDecoder extract = extracts.extract;
        if (isOn() && wire.read(extract) && extract.flow() == id && extracts.accept(wire, window, nowNs)) {
            long end = extract.position() + extract.length();
            noteCommit(end, source.clock.toLocalNs(extract.committedNs()));
            onSupplied(source, extract.fromArchive() != 0 ? end : 0, nowNs);
        }
    }

    /** Must follow each batch of datagrams, before the owner reads their bytes. */
    void recordSupplies() {
        commitTimes.record(unrecordedEnd, unrecordedNs);
        unrecordedEnd = 0;
    }

    void recordCommit(long end, long bootNs) {
        recordSupplies();
        commitTimes.record(end, bootNs);
    }

    private void noteCommit(long end, long bootNs) {
        if (bootNs != unrecordedNs) {
            recordSupplies();
        }
        unrecordedEnd = Math.max(unrecordedEnd, end);
        unrecordedNs = bootNs;
    }

    private void onSupplied(FeedSource source, long archivedEnd, long nowNs) {
        source.onAnswer();
        suppliedNs = nowNs;
        archiveEnd = Math.max(archiveEnd, archivedEnd);
    }
}
