package io.kestrel.bench;

import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes an execution report of 120 bytes with fixed fields, as a venue's engine might. No field is padding. Of the reports, 44% add an order,
 * 42% delete one, 10% replace one and 4% fill one. It keeps no book, so it costs a loader only a few nanoseconds.
 */
final class ExecutionReport {
    private static final long SESSION_START_NS = 1_799_000_000_000_000_000L;
    private static final long NIBBLES = 0x0F0F_0F0F_0F0F_0F0FL;
    private static final long LETTERS = 0x4141_4141_4141_4141L;
    private static final long BLANKS = 0x2020_2020_0000_0000L;
    private static final long FOUR_BYTES = 0xFFFF_FFFFL;

    private ExecutionReport() {}

    /** Leaves the first word alone. The buffer must have room for the whole report, however little of it is sent. */
    static void write(UnsafeBuffer to, int firm, long seq, long dueNs, long symbol, long chance) {
        long percentile = (chance & 0xFFFF) * 100 >>> 16;
        int kind = percentile < 44 ? 'A' : percentile < 86 ? 'D' : percentile < 96 ? 'U' : 'E';
        int side = (chance & 1 << 16) == 0 ? 1 : -1;
        int quantity = 100 * (1 + Long.numberOfTrailingZeros(chance >>> 17 | 1 << 7));
        long ticks = 1 + (chance >>> 24 & 7);
        long ofSymbol = Payloads.mix(symbol + 2);
        long ofAccount = Payloads.mix(firm * 64L + (chance >>> 27 & 31));
        long order = kind == 'A' ? seq : seq - (chance >>> 32 & 0x3FF);
        long token = Payloads.mix(order ^ (long) firm << 40);
        to.putLong(8, SESSION_START_NS + dueNs);
        to.putLong(16, SESSION_START_NS + dueNs - (chance >>> 46));
        to.putLong(24, order);
        to.putLong(32, seq);
        to.putLong(40, letters(token));
        to.putLong(48, letters(token >>> 4));
        to.putLong(56, symbol);
        to.putLong(64, letters(ofSymbol) & FOUR_BYTES | BLANKS);
        to.putLong(72, ((ofSymbol >>> 49) + 400 - side * ticks) * 1_000_000);
        to.putInt(80, quantity);
        to.putInt(84, kind == 'D' || kind == 'E' ? 0 : quantity);
        to.putInt(88, kind == 'E' ? quantity : 0);
        to.putInt(92, firm);
        to.putLong(96, letters(ofAccount));
        to.putLong(104, letters(ofAccount >>> 4));
        to.putInt(112, kind);
        to.putInt(116, side);
    }

    private static long letters(long bits) {
        return (bits & NIBBLES) + LETTERS;
    }
}
