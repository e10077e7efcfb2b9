package io.kestrel.transport;

import org.agrona.MutableDirectBuffer;

/**
 * The only class that encrypts, and so the owner of the rule that a key and a nonce are never used twice. Each datagram takes
 * the next packet number, which gives both the key's generation and the nonce, and nothing can set that number back. Two
 * instances stay apart in one of two ways:
 *
 * <ul>
 *   <li>A {@link SessionKey} has one for a secret that is new, and under which nobody else sends.
 *   <li>Under a {@link SharedKey}, each thread has a random salt of 64 bits, from which its keys are derived, and starts at a
 *       random number of 46 bits. Nothing is stored, so no restart or restored disk can bring a number back.
 * </ul>
 *
 * <p>An instance is used by one thread at a time.
 */
final class Encryptor {
    static final int NUMBER_BITS = 47;

    /** A node's thread sends to its peers under three secrets, and answers a few tools at a time. */
    private static final int SHARED_SECRETS = 8;

    final long salt;
    private final TrafficKeys keys;
    private long next;

    private Encryptor(TrafficKeys keys, long salt, long first) {
        this.keys = keys;
        this.salt = salt;
        this.next = first;
    }

    static Encryptor ofSoleSender(Encryption encryption) {
        return new Encryptor(new TrafficKeys(encryption, 1), 0, 0);
    }

    /** The salt must be random. */
    static Encryptor salted(Encryption encryption, long salt) {
        long first = encryption.entropy.getAsLong() >>> (Long.SIZE - NUMBER_BITS + 1);
        return new Encryptor(new TrafficKeys(encryption, SHARED_SECRETS), salt, first);
    }

    /** No later datagram has a lower number. */
    long next() {
        return next;
    }

    /** Takes a number without encrypting anything. */
    long take() {
        if (next >>> NUMBER_BITS != 0) {
            throw new IllegalStateException("a thread has used all of its packet numbers; restart this program");
        }
        return next++;
    }

    /** Numbers the datagram, and writes it to {@code to} with its tag. */
    void encrypt(Secret secret, MutableDirectBuffer datagram, int clearBytes, int length, MutableDirectBuffer to) {
        long number = take();
        Protector.markAsProtected(datagram, number);
        to.putBytes(0, datagram, 0, clearBytes);
        TrafficKeys.TrafficKey key = keys.of(secret, salt, number);
        key.cipher.encrypt(key.ivStart, key.ivEnd ^ number, datagram, clearBytes, length, to);
    }
}
