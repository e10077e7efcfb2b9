package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.transport.AesGcm;
import io.kestrel.transport.Encryption;
import io.kestrel.transport.Host;
import io.kestrel.transport.Wire;
import io.kestrel.transport.os.Libcrypto;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Loses the first copy of one stretch of the stream for every subscriber, as a switch that overflows would. */
final class CommonLoss {
    /** A stretch, and what became of it. */
    static final class Hole {
        final AtomicInteger socketsHit = new AtomicInteger();
        final AtomicInteger socketsRepaired = new AtomicInteger();
        final AtomicLong slowestRepairNs = new AtomicLong();
        private final long start;
        private final long end;

        Hole(long start, long end) {
            this.start = start;
            this.end = end;
        }

        void writeTo(ObjectNode json) {
            json.put("subscribers_hit", socketsHit.get()).put("subscribers_repaired", socketsRepaired.get());
            json.put("slowest_repair_ms", Scorecard.rounded(slowestRepairNs.get() / 1e6, 2));
        }
    }

    private final AtomicLong furthestSeen = new AtomicLong();
    private volatile Hole hole = new Hole(0, 0);

    /** For one subscriber. Only its cipher can tell what a datagram holds, so that is where the datagram is lost. */
    Host afflict(Host host) {
        Victim victim = new Victim();
        return host.with(new Encryption(() -> new LossyCipher(victim), host.random()::nextLong));
    }

    /** Picks a stretch that no subscriber has yet, given that the stream may move on by {@code leadBytes} meanwhile. */
    Hole open(long leadBytes, long bytes) {
        long start = furthestSeen.get() + leadBytes;
        Hole opened = new Hole(start, start + bytes);
        hole = opened;
        return opened;
    }

    private static final class LossyCipher implements AesGcm {
        private final AesGcm cipher = Libcrypto.newCipher();
        private final MessageHeaderDecoder header = new MessageHeaderDecoder();
        private final SupplyDecoder supply = new SupplyDecoder();
        private final Victim victim;

        LossyCipher(Victim victim) {
            this.victim = victim;
        }

        @Override
        public void setKey(byte[] key) {
            cipher.setKey(key);
        }

        @Override
        public void encrypt(
                int nonceStart, long nonceEnd, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to) {
            cipher.encrypt(nonceStart, nonceEnd, from, clearBytes, length, to);
        }

        @Override
        public boolean decrypt(
                int nonceStart,
                long nonceEnd,
                DirectBuffer from,
                int offset,
                int clearBytes,
                int length,
                MutableDirectBuffer to) {
            boolean isAuthentic = cipher.decrypt(nonceStart, nonceEnd, from, offset, clearBytes, length, to);
            if (!isAuthentic || header.wrap(from, offset).templateId() != SupplyDecoder.TEMPLATE_ID) {
                return isAuthentic;
            }
            long start = supply.wrap(to, Wire.HEADER_BYTES, header.blockLength(), header.version())
                    .position();
            return victim.survives(start, start + length - Wire.HEADER_BYTES - header.blockLength());
        }
    }

    private final class Victim {
        private long seen;
        private Hole hitBy;
        private long hitNs;
        private boolean repaired;

        private boolean survives(long start, long end) {
            Hole present = hole;
            boolean firstCopy = start >= seen;
            seen = Math.max(seen, end);
            if (end > furthestSeen.get()) {
                furthestSeen.accumulateAndGet(end, Math::max);
            }
            if (end <= present.start || start >= present.end) {
                return true;
            }
            if (firstCopy && hitBy != present) {
                hitBy = present;
                hitNs = System.nanoTime();
                repaired = false;
                present.socketsHit.incrementAndGet();
            } else if (!firstCopy && hitBy == present && !repaired && end >= present.end) {
                repaired = true;
                present.socketsRepaired.incrementAndGet();
                present.slowestRepairNs.accumulateAndGet(System.nanoTime() - hitNs, Math::max);
            }
            return !firstCopy;
        }
    }
}
