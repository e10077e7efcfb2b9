package io.kestrel.transport;

import java.util.Arrays;

/**
 * Accepts each of one sender's datagrams at most once, in any order: IPsec's anti-replay window (RFC 4303).
 *
 * <p>A peer numbers its datagrams from a random start, so a number far from the window means another process. The window
 * moves to that process only if it echoes a later challenge than any accepted datagram did, and refuses earlier challenges
 * from then on. So nothing that was accepted before the move can be accepted after it.
 */
public final class ReplayWindow {
    /** More datagrams than a follower's window holds, so that reordering alone loses none. */
    static final int NUMBERS = 1 << 16;

    /** One process never skips so many numbers, and two random starts are never so close. */
    private static final long MAX_SKIP = 1L << 32;

    /** A ring of bits, longer than the window, whose words are cleared as the window enters them (RFC 6479). */
    private final long[] seen;

    private final int numbers;
    private final long first;
    private long highest;
    private long earliestChallenge = Long.MAX_VALUE;
    private long latestChallenge = Long.MIN_VALUE;

    /** For the datagrams of a peer's thread. */
    public ReplayWindow() {
        this(NUMBERS, 0);
    }

    /** For a sender that counts up from {@code first}, and never starts again. */
    ReplayWindow(int numbers, long first) {
        this.seen = new long[2 * numbers / Long.SIZE];
        this.numbers = numbers;
        this.first = first;
        this.highest = first;
    }

    boolean accept(long number) {
        return number >= first && number - highest > -numbers && mark(number);
    }

    /** {@code challenge} is the time at which the receiver issued the challenge that the datagram echoes. */
    public boolean accept(long number, long challenge) {
        long ahead = number - highest;
        if (challenge < earliestChallenge || ahead <= -numbers || ahead > MAX_SKIP) {
            if (challenge <= latestChallenge) {
                return false;
            }
            Arrays.fill(seen, 0);
            highest = number;
            earliestChallenge = challenge;
        }
        boolean isNew = mark(number);
        latestChallenge = isNew ? Math.max(latestChallenge, challenge) : latestChallenge;
        return isNew;
    }

    private boolean mark(long number) {
        if (number - highest > 0) {
            advanceBy(number - highest);
        }
        int word = wordOf(number);
        if ((seen[word] & 1L << number) != 0) {
            return false;
        }
        seen[word] |= 1L << number;
        return true;
    }

    private void advanceBy(long ahead) {
        long words = Math.min(seen.length, ((highest & (Long.SIZE - 1)) + ahead) / Long.SIZE);
        for (long i = 1; i <= words; i++) {
            seen[wordOf(highest + i * Long.SIZE)] = 0;
        }
        highest += ahead;
    }

    private int wordOf(long number) {
        return (int) (number >>> 6) & (seen.length - 1);
    }
}
