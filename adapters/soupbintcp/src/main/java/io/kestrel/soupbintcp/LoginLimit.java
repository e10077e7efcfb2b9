package io.kestrel.soupbintcp;

import io.kestrel.transport.TokenBucket;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits the guesses at one user's password from one address. A limit for the user alone would let any stranger lock it out, and
 * one for the address alone would let one wrong password lock out all who come through the same tunnel.
 */
final class LoginLimit {
    static final int AT_ONCE = 10;
    private static final int PER_SECOND = 1;
    private static final int MAX_REMEMBERED = 1 << 14;

    private record Caller(InetAddress address, String user) {}

    /** Only of users that exist, so that made-up names push nobody out. The last to have guessed is last. */
    private final SequencedMap<Caller, TokenBucket> guesses = new LinkedHashMap<>();

    /** Whether this login may be let in, and so learn whether its password is right. A wrong one is counted. */
    synchronized boolean allows(InetAddress address, String user, boolean isRight, long nowNs) {
        Caller caller = new Caller(address, user);
        TokenBucket left = guesses.get(caller);
        if (left != null && left.available(nowNs) == 0) {
            return false;
        }
        if (!isRight) {
            left = left != null ? left : new TokenBucket(PER_SECOND, AT_ONCE, nowNs);
            left.spend(1);
            guesses.putLast(caller, left);
            if (guesses.size() > MAX_REMEMBERED) {
                guesses.pollFirstEntry();
            }
        }
        return true;
    }
}
