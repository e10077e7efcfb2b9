package io.kestrel.transport;

import io.kestrel.transport.wire.AdminRequestDecoder;
import io.kestrel.transport.wire.ChallengeDecoder;
import io.kestrel.transport.wire.ChangeMembersDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.InquiryDecoder;
import io.kestrel.transport.wire.QueryDecoder;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.ReferralDecoder;
import io.kestrel.transport.wire.RejectDecoder;
import io.kestrel.transport.wire.TicketDecoder;
import io.kestrel.transport.wire.TicketRequestDecoder;
import io.kestrel.transport.wire.VersionsDecoder;
import io.kestrel.transport.wire.WelcomeDecoder;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Protects a {@link Wire}'s datagrams, and verifies those that it receives. docs/internals/wire.md defines the forms:
 *
 * <ul>
 *   <li>Under a {@link SessionKey}, a datagram is encrypted with AES-GCM after its header and first word.
 *   <li>Under a {@link SharedKey} it is encrypted likewise, and its sender's salt follows the tag.
 *   <li>A message that only opens an exchange is readable, and has an HMAC. It holds nothing of the stream, relays route it
 *       without a key, and its receiver can answer without keeping a number.
 * </ul>
 */
final class Protector {
    /** The header ends with 48 bits: a flag that releases before 0.3.0 left clear, and below it the packet number. */
    private static final int LAST_HEADER_WORD = Wire.HEADER_BYTES - Long.BYTES;

    private static final int NUMBER_SHIFT = Long.SIZE - Encryptor.NUMBER_BITS - 1;
    private static final long FLAG = 1L << Encryptor.NUMBER_BITS;

    /** The first word of a block names its session, its request or its sender, and so its key. */
    private static final int FIRST_WORD_END = Wire.HEADER_BYTES + Long.BYTES;

    /** Each of a node's peers has three secrets and a replicator, perhaps in two generations. */
    private static final int SHARED_KEYS = 64;

    private static final int TAG_BYTES = AesGcm.TAG_BYTES;

    /** The last datagram that was protected. */
    final UnsafeBuffer finished;

    /** The last encrypted datagram that was verified, in plain text. */
    final UnsafeBuffer decrypted;

    final Encryption encryption;
    private final TrafficKeys sharedKeys;

    /** Null until it is needed. */
    private Encryptor salted;

    Protector(Encryption encryption, int maxSentBytes, int maxReceivedBytes) {
        this.encryption = encryption;
        this.finished = new UnsafeBuffer(ByteBuffer.allocateDirect(maxSentBytes));
        this.decrypted = new UnsafeBuffer(ByteBuffer.allocateDirect(maxReceivedBytes));
        this.sharedKeys = new TrafficKeys(encryption, SHARED_KEYS);
    }

    static void markAsProtected(MutableDirectBuffer datagram, long number) {
        long minVersion = datagram.getLong(LAST_HEADER_WORD) & ((1L << NUMBER_SHIFT) - 1);
        datagram.putLong(LAST_HEADER_WORD, minVersion | (FLAG | number) << NUMBER_SHIFT);
    }

    static boolean isProtected(DirectBuffer datagram, int offset) {
        return datagram.getLong(offset + LAST_HEADER_WORD) < 0;
    }

    static long numberOf(DirectBuffer datagram, int offset) {
        return (datagram.getLong(offset + LAST_HEADER_WORD) >>> NUMBER_SHIFT) & ~FLAG;
    }

    /** Whether that type of message is encrypted under a {@link SharedKey}. */
    static boolean isSecret(int type) {
        return switch (type) {
            case HelloDecoder.TEMPLATE_ID,
                    ChallengeDecoder.TEMPLATE_ID,
                    WelcomeDecoder.TEMPLATE_ID,
                    RejectDecoder.TEMPLATE_ID,
                    VersionsDecoder.TEMPLATE_ID,
                    ReferralDecoder.TEMPLATE_ID,
                    TicketRequestDecoder.TEMPLATE_ID,
                    TicketDecoder.TEMPLATE_ID,
                    ReceiptDecoder.TEMPLATE_ID,
                    InquiryDecoder.TEMPLATE_ID -> false;
            default -> true;
        };
    }

    /** How much of a secret message is readable. A tool's request shows its grant, from which the node derives the key. */
    static int clearBytes(int type) {
        int grantEnd = Wire.HEADER_BYTES + Integer.BYTES;
        return switch (type) {
            case QueryDecoder.TEMPLATE_ID -> grantEnd + QueryDecoder.lastClientEncodingOffset();
            case AdminRequestDecoder.TEMPLATE_ID -> grantEnd + AdminRequestDecoder.lastClientEncodingOffset();
            case ChangeMembersDecoder.TEMPLATE_ID -> grantEnd + ChangeMembersDecoder.lastClientEncodingOffset();
            default -> FIRST_WORD_END;
        };
    }

    /** The salt must be random. */
    void useSalt(long salt) {
        salted = Encryptor.salted(encryption, salt);
    }

    /** This thread's sender under shared keys. */
    Encryptor salted() {
        if (salted == null) {
            useSalt(encryption.entropy.getAsLong());
        }
        return salted;
    }

    /** Each of these two leaves the datagram in {@link #finished}, and returns its whole length. */
    int protect(UnsafeBuffer datagram, int length, SessionKey key) {
        key.encryptor.encrypt(key.sending, datagram, FIRST_WORD_END, length, finished);
        return length + TAG_BYTES;
    }

    int protect(UnsafeBuffer datagram, int length, int type, SharedKey key) {
        if (isSecret(type)) {
            salted().encrypt(key.secret, datagram, clearBytes(type), length, finished);
            finished.putLong(length + TAG_BYTES, salted.salt);
            return length + TAG_BYTES + Wire.SALT_BYTES;
        }
        markAsProtected(datagram, 0);
        finished.putBytes(0, datagram, 0, length);
        finished.putBytes(length, key.secret.sign(datagram, 0, length).bytes(), 0, TAG_BYTES);
        return length + TAG_BYTES;
    }

    /** In these two, {@code length} is the datagram's whole length. */
    boolean verify(DirectBuffer datagram, int offset, int length, SessionKey key) {
        return decrypt(key.receivingKeys, key.receiving, 0, datagram, offset, FIRST_WORD_END, length - TAG_BYTES);
    }

    boolean verify(DirectBuffer datagram, int offset, int length, int type, SharedKey key) {
        if (isSecret(type)) {
            long salt = datagram.getLong(offset + length - Wire.SALT_BYTES);
            int end = length - Wire.SALT_BYTES - TAG_BYTES;
            return decrypt(sharedKeys, key.secret, salt, datagram, offset, clearBytes(type), end);
        }
        UnsafeBuffer tag = new UnsafeBuffer(
                key.secret.sign(datagram, offset, length - TAG_BYTES).bytes());
        return hasTag(datagram, offset + length, tag.getLong(0), tag.getLong(Long.BYTES));
    }

    private boolean decrypt(
            TrafficKeys keys, Secret secret, long salt, DirectBuffer datagram, int offset, int clearBytes, int end) {
        if (end < clearBytes
                || !keys.decrypt(
                        secret, salt, numberOf(datagram, offset), datagram, offset, clearBytes, end, decrypted)) {
            return false;
        }
        decrypted.putBytes(0, datagram, offset, clearBytes);
        return true;
    }

    /** It takes the same time wherever the two differ. */
    private static boolean hasTag(DirectBuffer datagram, int end, long first, long second) {
        return (first ^ datagram.getLong(end - TAG_BYTES) | second ^ datagram.getLong(end - Long.BYTES)) == 0;
    }
}
