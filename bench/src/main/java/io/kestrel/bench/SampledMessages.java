package io.kestrel.bench;

import io.kestrel.log.Frame;
import io.kestrel.log.trace.Sample;
import io.kestrel.log.trace.StageTrace;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;

/** The gateways' own times for the messages that the nodes sample too: those that reach a mark that {@link Sample} keeps. */
final class SampledMessages {
    /** A run keeps between half this many samples and this many, however long it is, unless it has too few bytes. */
    private static final int WANTED = 1 << 15;

    private static final int WORDS = 4;

    /** @param mark the mark that the message reaches */
    record Message(long mark, long dueNs, long offeredNs, long answeredNs) {}

    private final long spacingBytes;
    private final LongArrayList words = new LongArrayList(WORDS * WANTED, LongArrayList.DEFAULT_NULL_VALUE);

    SampledMessages(Traffic traffic) {
        this.spacingBytes = spacingBytes(traffic);
    }

    static long spacingBytes(Traffic traffic) {
        double bytes =
                traffic.rate() * Frame.bytes(traffic.meanBytes()) * (traffic.warmupNs() + traffic.durationNs()) / 1e9;
        return BitUtil.findNextPositivePowerOfTwo(Math.max(StageTrace.SPACING_BYTES, (long) (bytes / WANTED)));
    }

    void onSequenced(long position, int payloadBytes, long dueNs, long offeredNs, long nowNs) {
        long mark = Sample.lastKeptMark(position, position + Frame.bytes(payloadBytes), spacingBytes);
        if (mark >= 0) {
            words.addLong(mark);
            words.addLong(dueNs);
            words.addLong(offeredNs);
            words.addLong(nowNs);
        }
    }

    void add(SampledMessages other) {
        words.addAll(other.words);
    }

    /** All but the warm-up's. */
    List<Message> measured() {
        return IntStream.iterate(0, at -> at < words.size(), at -> at + WORDS)
                .mapToObj(at -> new Message(
                        words.getLong(at), words.getLong(at + 1), words.getLong(at + 2), words.getLong(at + 3)))
                .filter(message -> message.dueNs >= 0)
                .toList();
    }
}
