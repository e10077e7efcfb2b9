package io.kestrel.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;

/** What the {@link Reference} has learned of the stream: enough to say what any subscriber that has read all the run's messages must have. */
final class Digests {
    private final long[] counts;
    private final long[] sums;
    private final CRC32C checksum = new CRC32C();
    /** Records follow the last message, and a reader of blocks may stop after any of them. So this has the checksum at each byte from there on. */
    private final LongArrayList lastChecksums = new LongArrayList();

    private long end;

    Digests(int topics) {
        this.counts = new long[topics];
        this.sums = new long[topics];
        lastChecksums.addLong(checksum.getValue());
    }

    /** A topic that the run does not have is left to the audit, whose hash covers it. */
    void addMessage(long topic, long term) {
        if (topic >= 0 && topic < counts.length) {
            counts[(int) topic]++;
            sums[(int) topic] += term;
        }
    }

    /** @param messageBytes how far into the block its last message ends; 0 if it has none */
    void addBlock(long position, ByteBuffer block, int messageBytes) {
        end = position + block.remaining();
        if (messageBytes > 0) {
            int limit = block.limit();
            checksum.update(block.limit(block.position() + messageBytes));
            block.limit(limit);
            lastChecksums.clear();
            lastChecksums.addLong(checksum.getValue());
        }
        while (block.hasRemaining()) {
            checksum.update(block.get());
            lastChecksums.addLong(checksum.getValue());
        }
    }

    /** Whether it can judge a subscriber that has passed the last message. A reader of blocks may have gone further than the reference. */
    boolean covers(Receipt receipt) {
        return !receipt.place().takesBlocks() || receipt.position() <= end;
    }

    boolean agreeWith(Receipt receipt) {
        if (receipt.place().takesBlocks()) {
            long index = lastChecksums.size() - 1 - (end - receipt.position());
            return index >= 0 && lastChecksums.getLong((int) index) == receipt.hash();
        }
        return receipt.count() == total(counts, receipt) && receipt.hash() == total(sums, receipt);
    }

    private static long total(long[] byTopic, Receipt receipt) {
        return Arrays.stream(receipt.place().topics())
                .mapToLong(topic -> byTopic[topic])
                .sum();
    }
}
