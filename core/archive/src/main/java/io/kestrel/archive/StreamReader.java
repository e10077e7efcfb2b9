package io.kestrel.archive;

import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads the committed stream a stride at a time: from memory if it is there, and otherwise from the stride source. Nothing
 * comes out that has not verified. It blocks, and belongs to one thread.
 */
public final class StreamReader implements Strides {
    /** The stride is no longer kept. */
    public static final int EXPIRED = -1;
    /** The stride cannot be read now. If it is damaged, the stride source has been told. */
    public static final int UNREADABLE = -2;
    /** The stride should be here or in the cold tier, but is not sound there, and there is nothing to repair it from. */
    public static final int MISSING = -3;

    private final TermBuffers terms;
    private final StrideSource strideSource;
    private final Geometry geometry;
    private final Chain chain;
    private final ReadGate gate;
    private final LongSupplier commit;
    private final boolean servesOthers;

    public StreamReader(TermBuffers terms, StrideSource strideSource, Geometry geometry) {
        this(terms, strideSource, geometry, ReadGate.OPEN);
    }

    /** For what goes to readers. It leaves out what the stride source {@linkplain StrideSource#withholds withholds}. */
    public StreamReader(TermBuffers terms, StrideSource strideSource, Geometry geometry, ReadGate gate) {
        this(terms, strideSource, geometry, gate, terms::commit, true);
    }

    /**
     * For a node's care of its own disk, which needs unproven segments too.
     *
     * @param commit how far the log is committed, which a node that is recovering knows but does not publish
     */
    public StreamReader(
            TermBuffers terms, StrideSource strideSource, Geometry geometry, ReadGate gate, LongSupplier commit) {
        this(terms, strideSource, geometry, gate, commit, false);
    }

    private StreamReader(
            TermBuffers terms,
            StrideSource strideSource,
            Geometry geometry,
            ReadGate gate,
            LongSupplier commit,
            boolean servesOthers) {
        this.servesOthers = servesOthers;
        this.commit = commit;
        this.terms = terms;
        this.strideSource = strideSource;
        this.geometry = geometry;
        this.chain = new Chain(geometry);
        this.gate = gate;
    }

    /** A reader like this one, for bytes that will leave the node. */
    public StreamReader provenOnly() {
        return new StreamReader(terms, strideSource, geometry, gate, commit, true);
    }

    public Geometry geometry() {
        return geometry;
    }

    public long oldest() {
        return Math.min(strideSource.oldest(), terms.floor());
    }

    public long commit() {
        return commit.getAsLong();
    }

    /** False while this node catches up, or has no leader. */
    public boolean isCurrent(long nowNs) {
        return terms.isCurrent(nowNs);
    }

    /** Returns how many of the stride's bytes are committed and now in the buffer, or a negative constant. */
    @Override
    public int read(long stride, UnsafeBuffer into) {
        return read(stride, into, servesOthers);
    }

    private int read(long stride, UnsafeBuffer into, boolean mustBeProven) {
        int bytes = Math.clamp(commit() - stride, 0, geometry.strideBytes());
        if (bytes == 0) {
            return UNREADABLE;
        }
        if (terms.copy(stride, into, 0, bytes)) {
            chain.startAt(stride);
            if (chain.extendThrough(into, 0, bytes)) {
                return bytes;
            }
            strideSource.onDamageInMemory(stride);
            return UNREADABLE;
        }
        if (!knowsEpochsOf(stride)) {
            return stride < strideSource.oldest() ? EXPIRED : UNREADABLE;
        }
        int proofVersion = strideSource.proofVersion();
        if (mustBeProven && strideSource.withholds(stride)) {
            return strideSource.isMissing(stride) ? MISSING : UNREADABLE;
        }
        int pieceBytes = gate.enter();
        if (pieceBytes == 0) {
            return UNREADABLE;
        }
        boolean isWhole;
        try {
            isWhole = strideSource.read(stride, into, pieceBytes);
        } catch (Disk.CannotOpen _) {
            return UNREADABLE;
        } finally {
            gate.leave();
        }
        if (isWhole && verifies(stride, into, geometry.strideBytes()) && strideSource.admits(stride, into)) {
            // Another thread may have condemned the segment meanwhile, which leaves no hashes to contradict these
            // bytes.
            return proofVersion == strideSource.proofVersion()
                    ? geometry.strideBytes()
                    : read(stride, into, mustBeProven);
        }
        // It may have been recycled, or the whole log dropped, while it was being read.
        if (stride < strideSource.oldest()) {
            return EXPIRED;
        }
        if (stride < terms.floor() && stride < commit()) {
            strideSource.onDamage(stride);
        }
        return strideSource.isMissing(stride) ? MISSING : UNREADABLE;
    }

    /** See {@link StrideSource#nextAfterMissing}. */
    long nextAfterMissing(long stride) {
        return strideSource.nextAfterMissing(stride, geometry);
    }

    /** As {@link #read}, but a withheld stride is read too. Its bytes may be forged, so no answer may rest on them. */
    int readAsHint(long stride, UnsafeBuffer into) {
        return read(stride, into, false);
    }

    /**
     * Whether the buffer holds that many bytes of whole, chained batches from that stride's start, and none is known to be
     * the remains of a truncated tail. Each stride's last batch tells: if its epoch is right, so is all that it is chained to.
     */
    public boolean verifies(long position, DirectBuffer buffer, int bytes) {
        chain.startAt(position);
        for (int from = 0; from < bytes; from += geometry.strideBytes()) {
            int to = Math.min(bytes, from + geometry.strideBytes());
            if (!chain.extendThrough(buffer, from, to)) {
                return false;
            }
            int epoch = position + to <= commit() ? strideSource.epochAt(position + to - 1) : StrideSource.ANY_EPOCH;
            if (epoch > 0 && epoch != chain.batch().epoch()) {
                return false;
            }
        }
        return true;
    }

    private boolean knowsEpochsOf(long stride) {
        return stride >= strideSource.oldest()
                && strideSource.epochAt(stride + geometry.strideBytes() - 1) != StrideSource.UNKNOWN_EPOCH;
    }
}
