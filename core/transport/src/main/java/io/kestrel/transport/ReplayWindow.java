package io.kestrel.transport;

import java.util.Arrays;

/**
 * Accepts each of one sender's datagrams at most once, in any order: IPsec's anti-replay window (RFC 4303).
 *
 * <p>A sender numbers its datagrams from a random start, so a number far from the window means another process. The window
 * moves to that process only if it echoes a later challenge than any accepted datagram did, and refuses earlier challenges
 * from then on. So nothing that was accepted before the move can be accepted after it.
 */
public final class ReplayWindow {
    /** More datagrams than a follower's window holds, so that reordering alone loses none. */
    static final int NUMBERS = 1 << 16;

    /** One process never skips so many numbers, and two random starts are never so close. */
    private static final long MAX_SKIP = 1L << 32;

    /** A ring of bits, longer than the window, whose words are cleared as the window enters them (RFC 6479). */
    private final long[] seen = new long[2 * NUMBERS / Long.SIZE];

    private long highest;
    private long earliestChallenge = Long.MAX_VALUE;
    private long latestChallenge = Long.MIN_VALUE;

    /** {@code challenge} is the time at which the receiver issued the challenge that the datagram echoes. */
    public boolean accept(long number, long challenge) {
        long ahead = number - highest;
        if (challenge < earliestChallenge || ahead <= -NUMBERS || ahead > MAX_SKIP) {
            if (challenge <= latestChallenge) {
                return false;
            }
            Arrays.fill(seen, 0);
            highest = number;
            earliestChallenge = challenge;
        } else if (ahead > 0) {
            advanceBy(ahead);
        }
        int word = wordOf(number);
        if ((seen[word] & 1L << number) != 0) {
            return false;
        }
        seen[word] |= 1L << number;
        latestChallenge = Math.max(latestChallenge, challenge);
        return true;
    }

    private void advanceBy(long numbers) {
        long words = Math.min(seen.length, ((highest & (Long.SIZE - 1)) + numbers) / Long.SIZE);
        for (long i = 1; i <= words; i++) {
            seen[wordOf(highest + i * Long.SIZE)] = 0;
        }
        highest += numbers;
    }

    private int wordOf(long number) {
        return (int) (number >>> 6) & (seen.length - 1);
    }
}
