package io.kestrel.soupbintcp;

import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * What the relay knows of revoked keys. Any thread may ask.
 *
 * @param knownEnd the position before which it has seen every revocation. That goes back to 0 before the relay forgets any.
 */
public record Revocations(LongPredicate isRevoked, LongSupplier knownEnd) {
    /** Whether it is certain that the key was not revoked before that position. */
    boolean allows(long keyId, long position) {
        return position <= knownEnd.getAsLong() && !isRevoked.test(keyId) && position <= knownEnd.getAsLong();
    }
}
