package io.kestrel.archive.cold;

import io.kestrel.archive.Expiry;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StrideSource;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/** The local segments with the cold tier behind them, for one thread that may wait for the store. */
public final class Tiers implements StrideSource {
    private final StrideSource local;
    private final Expiry expiry;
    private final ColdTier tier;
    private final ColdReader cold;
    private final Counters counters;
    private long missing = -1;
    /** Whether the last read was from the local disk. */
    private boolean wasLocal;

    public Tiers(Segments local, ColdTier tier, ColdReader cold, Counters counters) {
        this.local = local;
        this.expiry = local.expiry();
        this.tier = tier;
        this.cold = cold;
        this.counters = counters;
    }

    @Override
    public long oldest() {
        return Math.min(tier.start(), local.oldest());
    }

    @Override
    public boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
        missing = -1;
        wasLocal = stride >= local.oldest();
        if (wasLocal) {
            return local.read(stride, into, pieceBytes);
        }
        try {
            counters.increment(Counter.COLD_READS);
            if (cold.read(stride, into)) {
                return true;
            }
            tier.onMissed(stride);
            // Otherwise it has expired, and the start of the tier is about to pass it.
            if (stride >= expiry.end() || cold.first() <= stride) {
                missing = stride;
                tier.onFailure("position " + stride + " is missing or damaged there; run `kestrel verify`");
            }
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
        }
        return false;
    }

    @Override
    public boolean admits(long stride, UnsafeBuffer bytes) {
        return !wasLocal || local.admits(stride, bytes);
    }

    @Override
    public boolean withholds(long stride) {
        return stride >= local.oldest() && local.withholds(stride);
    }

    @Override
    public int proofVersion() {
        return local.proofVersion();
    }

    @Override
    public boolean isMissing(long stride) {
        return stride == missing;
    }

    @Override
    public long nextAfterMissing(long stride, Geometry geometry) {
        long next = stride + geometry.strideBytes();
        try {
            boolean isHole = stride < local.oldest() && cold.stored(geometry.segmentStart(stride)) == null;
            return isHole ? Math.max(next, Math.min(local.oldest(), cold.endOfHole(stride))) : next;
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            return next;
        }
    }

    @Override
    public int epochAt(long position) {
        return position >= local.oldest() ? local.epochAt(position) : ANY_EPOCH;
    }

    @Override
    public void onDamageInMemory(long stride) {
        local.onDamageInMemory(stride);
    }

    @Override
    public void onDamage(long stride) {
        if (stride >= local.oldest()) {
            local.onDamage(stride);
        }
    }
}
