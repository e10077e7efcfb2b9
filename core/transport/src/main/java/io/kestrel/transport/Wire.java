package io.kestrel.transport;

import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.MessageHeaderEncoder;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * One thread's means of writing and reading datagrams: header, block, trailing bytes, tag. A {@link Protector}
 * encrypts and verifies them. Nothing but the readable part of a datagram may be read before it has been authenticated.
 *
 * <p>Messages can grow. The header has the length of the sender's block, the sender's version, and the oldest version
 * that may read the datagram. A reader of at least that version skips the fields and messages that it does not know; an
 * older reader refuses the whole datagram.
 */
public final class Wire {
    public static final int HEADER_BYTES = MessageHeaderEncoder.ENCODED_LENGTH;
    public static final int MALFORMED = -1;
    public static final int TAG_BYTES = AesGcm.TAG_BYTES;
    /** What an encrypted datagram under a {@link SharedKey} has after its tag. */
    public static final int SALT_BYTES = Long.BYTES;
    /** Between nodes, a datagram has the challenge that it echoes, and a salt. */
    public static final int TRAILER_BYTES = 2 * Long.BYTES;

    public static final int IP_AND_UDP_HEADER_BYTES = 28;

    /** At the least MTU of IPv4. */
    public static final int MIN_DATAGRAM_BYTES = 548;
    /** At Ethernet's MTU. So much is taken whatever the setting, as an inquiry has no handshake in which to agree on less. */
    public static final int USUAL_DATAGRAM_BYTES = 1472;

    private static final byte[] ZEROS = new byte[USUAL_DATAGRAM_BYTES];

    private final VersionRange versions;
    private final int datagramBytes;
    private final int maxReceivedBytes;
    private final UnsafeBuffer out;
    private final Protector protector;
    private final MessageHeaderEncoder headerOut = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();

    private int outBytes;
    private DirectBuffer in;
    private int inOffset;
    private int inBytes;
    private int restOffset;
    /** The open datagram as it came. */
    private DirectBuffer received;

    private int receivedOffset;
    private int receivedBytes;
    /** The key that has accepted the open datagram, or null. */
    private SessionKey acceptedBy;

    private boolean isReplay;
    /** Holds the block of an older sender, filled up with zeros. Null until one has come. */
    private UnsafeBuffer widenedBlock;

    public Wire(Host host, int datagramBytes) {
        this(host.encryption(), datagramBytes, VersionRange.CURRENT);
    }

    /** For an end that takes longer datagrams than it sends. */
    public Wire(Host host, int datagramBytes, int takenBytes) {
        this(host.encryption(), datagramBytes, takenBytes, VersionRange.CURRENT);
    }

    /** For a test or a tool that has no {@link Host}. It has no source of salts, so it can only shake hands and use sessions. */
    public Wire(int datagramBytes) {
        this(new Encryption(JdkAesGcm::new, null), datagramBytes, VersionRange.CURRENT);
    }

    /** With another range than {@link VersionRange#CURRENT}, this stands in for another build. */
    public Wire(Encryption encryption, int datagramBytes, VersionRange versions) {
        this(encryption, datagramBytes, datagramBytes, versions);
    }

    private Wire(Encryption encryption, int datagramBytes, int takenBytes, VersionRange versions) {
        this.versions = versions;
        this.datagramBytes = datagramBytes;
        this.out = new UnsafeBuffer(ByteBuffer.allocateDirect(datagramBytes));
        this.maxReceivedBytes = Math.max(takenBytes, USUAL_DATAGRAM_BYTES);
        this.protector = new Protector(encryption, datagramBytes, maxReceivedBytes);
    }

    public static byte flag(boolean value) {
        return (byte) (value ? 1 : 0);
    }

    Encryption encryption() {
        return protector.encryption;
    }

    public int datagramBytes() {
        return datagramBytes;
    }

    /** The longest datagram for another end that says it takes that much. */
    public int agreeOn(int theirBytes) {
        return Math.min(datagramBytes, Math.max(MIN_DATAGRAM_BYTES, theirBytes));
    }

    /** Starts a datagram whose block is all zeros. The caller fills in the block, may {@link #extend} it, and then sends it. */
    public <E extends MessageEncoderFlyweight> E begin(E encoder) {
        headerOut
                .wrap(out, 0)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(MessageHeaderEncoder.SCHEMA_ID)
                .version(versions.newest())
                .minVersion(encryption().minVersion(versions.oldest()));
        // A copy takes a few instructions, whereas setMemory loops.
        out.putBytes(HEADER_BYTES, ZEROS, 0, encoder.sbeBlockLength());
        encoder.wrap(out, HEADER_BYTES);
        outBytes = HEADER_BYTES + encoder.sbeBlockLength();
        return encoder;
    }

    /**
     * Marks the datagram that has been begun as having a mandatory message, field or value of that version, so that an older
     * reader refuses it instead of skipping that part. A sender first makes sure that it has agreed on the version with the reader.
     */
    public void requireVersion(int version) {
        headerOut.minVersion(Math.max(version, versions.oldest()));
    }

    /** How many trailing bytes still fit. */
    public int room() {
        return roomWithin(datagramBytes);
    }

    /** For a size from {@link #agreeOn}. */
    public int roomWithin(int agreedBytes) {
        return agreedBytes - TAG_BYTES - outBytes;
    }

    /** How many trailing bytes still fit an answer under a {@link SharedKey}, which may be no longer than its request. */
    public int roomInAnswerTo(int requestBytes) {
        return roomWithin(Math.min(datagramBytes, requestBytes)) - SALT_BYTES;
    }

    /** Adds trailing bytes, and returns the place in {@link #out} at which the caller writes them. */
    public int extend(int bytes) {
        outBytes += bytes;
        return outBytes - bytes;
    }

    public UnsafeBuffer out() {
        return out;
    }

    /** Sends the datagram that has been begun. Like every method that sends, this leaves it as it is, to be sent again. */
    public void send(Socket socket, long to, SessionKey key) {
        socket.send(to, protector.finished, 0, protector.protect(out, outBytes, key));
    }

    public void send(Socket socket, long to, SharedKey key) {
        socket.send(to, protector.finished, 0, protector.protect(out, outBytes, typeOut(), key));
    }

    /** With a trailer. */
    public void sendToPeer(Socket socket, long to, SharedKey key, long echo) {
        out.putLong(extend(Long.BYTES), echo);
        send(socket, to, key);
        outBytes -= Long.BYTES;
    }

    /** Numbers what it sends to peers from a new random start. */
    public void renumber(RandomGenerator random) {
        protector.useSalt(random.nextLong());
    }

    private int typeOut() {
        return Short.toUnsignedInt(out.getShort(MessageHeaderEncoder.templateIdEncodingOffset()));
    }

    /** Starts reading a datagram, and returns its template ID, or {@link #MALFORMED}. */
    public int open(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_BYTES + Long.BYTES + TAG_BYTES || length > maxReceivedBytes) {
            return MALFORMED;
        }
        headerIn.wrap(buffer, offset);
        if (headerIn.schemaId() != MessageHeaderDecoder.SCHEMA_ID
                || headerIn.version() < versions.oldest()
                || headerIn.minVersion() > versions.newest()
                || !Protector.isProtected(buffer, offset)) {
            return MALFORMED;
        }
        received = buffer;
        receivedOffset = offset;
        receivedBytes = length;
        acceptedBy = null;
        isReplay = false;
        in = buffer;
        inOffset = offset;
        inBytes = length - TAG_BYTES;
        return headerIn.templateId();
    }

    /** The newest version that both this end and the open datagram's sender speak. */
    public int commonVersion() {
        return Math.min(versions.newest(), headerIn.version());
    }

    /**
     * Whether the open datagram's sender has a later version than this end. A message of an unknown type from such a
     * sender is optional, or {@link #open} would have refused it, so it is skipped and does not count as malformed.
     */
    public boolean isFromLaterVersion() {
        return headerIn.version() > versions.newest();
    }

    /** The first word of the block, which in a session's datagrams says whose key it is under. */
    public long session() {
        return in.getLong(inOffset + HEADER_BYTES);
    }

    /** How much of the open datagram lies between its header and its tag. */
    public int bodyBytes() {
        return inBytes - HEADER_BYTES;
    }

    /** The whole length of the open datagram. */
    public int receivedBytes() {
        return receivedBytes;
    }

    /** Sends the open datagram on, unchanged. */
    public void forward(Socket socket, long to) {
        socket.send(to, received, receivedOffset, receivedBytes);
    }

    /** The open datagram as it came, at the offset that {@link #open} was given. */
    public DirectBuffer received() {
        return received;
    }

    /**
     * Points the decoder at the block, as the sender laid it out. A field that is newer than the sender's version reads as
     * its null value. Returns false if the datagram is too short for its block, or the block for its version.
     */
    public boolean read(MessageDecoderFlyweight decoder) {
        int block = inOffset + HEADER_BYTES;
        int blockBytes = headerIn.blockLength();
        int version = headerIn.version();
        boolean isShort = blockBytes < decoder.sbeBlockLength();
        restOffset = block + blockBytes;
        if (restBytes() < 0 || (isShort && version >= versions.newest())) {
            return false;
        }
        decoder.wrap(
                isShort ? widen(block, blockBytes, decoder.sbeBlockLength()) : in,
                isShort ? 0 : block,
                blockBytes,
                version);
        return true;
    }

    /** Generated decoders trust the version alone, so without this copy a false header could make one read past the datagram. */
    private DirectBuffer widen(int block, int blockBytes, int fullBytes) {
        if (widenedBlock == null) {
            widenedBlock = new UnsafeBuffer(new byte[MIN_DATAGRAM_BYTES]);
        }
        widenedBlock.putBytes(0, in, block, blockBytes);
        widenedBlock.setMemory(blockBytes, fullBytes - blockBytes, (byte) 0);
        return widenedBlock;
    }

    /** Verifies and decrypts the open datagram. Returns false if it is forged, or if that key has accepted it before. */
    public boolean authenticate(SessionKey key) {
        if (acceptedBy != key && peek(key)) {
            isReplay = !key.window.accept(Protector.numberOf(received, receivedOffset));
            acceptedBy = isReplay ? null : key;
        }
        return acceptedBy == key;
    }

    /** Whether {@link #authenticate} has refused the open datagram only because it is a duplicate, or very late. */
    public boolean isReplay() {
        return isReplay;
    }

    /** As {@link #authenticate}, but it neither looks for a replay nor keeps the datagram from being accepted later. */
    public boolean peek(SessionKey key) {
        return protector.verify(received, receivedOffset, receivedBytes, key) && turnToDecrypted(0);
    }

    /** Verifies and decrypts the open datagram. Returns false if it is forged. */
    public boolean authenticate(SharedKey key) {
        if (isUnder(key.expectsAlternative ? key.alternative : key)) {
            return true;
        }
        boolean isUnderOther = key.alternative != null && isUnder(key.expectsAlternative ? key : key.alternative);
        key.expectsAlternative ^= isUnderOther;
        return isUnderOther;
    }

    private boolean isUnder(SharedKey key) {
        int type = headerIn.templateId();
        return protector.verify(received, receivedOffset, receivedBytes, type, key)
                && (!Protector.isSecret(type) || turnToDecrypted(SALT_BYTES));
    }

    private boolean turnToDecrypted(int saltBytes) {
        in = protector.decrypted;
        inOffset = 0;
        inBytes = receivedBytes - TAG_BYTES - saltBytes;
        return true;
    }

    /** After {@link #authenticate}, and before {@link #read}: takes the trailer off. False if the datagram is too short for one. */
    public boolean readTrailer() {
        inBytes -= Long.BYTES;
        return inBytes >= HEADER_BYTES + Long.BYTES;
    }

    /** A peer's thread counts its datagrams from a random start. */
    public long number() {
        return received.getLong(receivedOffset + receivedBytes - SALT_BYTES)
                + Protector.numberOf(received, receivedOffset);
    }

    public long echo() {
        return in.getLong(inOffset + inBytes);
    }

    public DirectBuffer in() {
        return in;
    }

    /** Where the trailing bytes that have not been skipped start in {@link #in}. */
    public int restOffset() {
        return restOffset;
    }

    public int restBytes() {
        return inOffset + inBytes - restOffset;
    }

    public void skip(int bytes) {
        restOffset += bytes;
    }
}
