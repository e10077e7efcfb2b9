package io.kestrel.transport;

import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * One thread's means of writing and reading datagrams: header, block, trailing bytes, tag.
 *
 * <p>Messages can grow. The header has the length of the sender's block, the sender's version, and the oldest version
 * that may read the datagram. A reader of at least that version skips the fields and messages that it does not know; an
 * older reader refuses the whole datagram.
 */
public final class Wire {
    public static final int HEADER_BYTES = MessageHeaderEncoder.ENCODED_LENGTH;
    public static final int MALFORMED = -1;
    /** Between nodes, a datagram's number and the challenge that it echoes come just before the tag. */
    public static final int TRAILER_BYTES = 2 * Long.BYTES;

    /** At the least MTU of IPv4. */
    public static final int MIN_DATAGRAM_BYTES = 548;
    /** At Ethernet's MTU. So much is taken whatever the setting, as an inquiry has no handshake in which to agree on less. */
    public static final int USUAL_DATAGRAM_BYTES = 1472;

    private static final byte[] ZEROS = new byte[USUAL_DATAGRAM_BYTES];

    private final VersionRange versions;
    private final int datagramBytes;
    private final int maxReceivedBytes;
    private final UnsafeBuffer out;
    private final PacketMac.Scratch scratch;
    private final MessageHeaderEncoder headerOut = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();

    private int outBytes;
    private DirectBuffer in;
    private int inOffset;
    private int inBytes;
    private int restOffset;
    /** Holds the block of an older sender, filled up with zeros. Null until one has come. */
    private UnsafeBuffer widenedBlock;

    public Wire(int datagramBytes) {
        this(datagramBytes, VersionRange.CURRENT);
    }

    /** With another range than {@link VersionRange#CURRENT}, this stands in for another build. */
    public Wire(int datagramBytes, VersionRange versions) {
        this.versions = versions;
        this.datagramBytes = datagramBytes;
        this.out = new UnsafeBuffer(new byte[datagramBytes]);
        this.maxReceivedBytes = Math.max(datagramBytes, USUAL_DATAGRAM_BYTES);
        this.scratch = new PacketMac.Scratch();
    }

    public static byte flag(boolean value) {
        return (byte) (value ? 1 : 0);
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
                .minVersion(versions.oldest());
        // A copy takes a few instructions, whereas setMemory loops.
        System.arraycopy(ZEROS, 0, out.byteArray(), HEADER_BYTES, encoder.sbeBlockLength());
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
        return agreedBytes - PacketMac.TAG_BYTES - outBytes;
    }

    /** Adds trailing bytes, and returns the place in {@link #out} at which the caller writes them. */
    public int extend(int bytes) {
        outBytes += bytes;
        return outBytes - bytes;
    }

    public UnsafeBuffer out() {
        return out;
    }

    /** Tags the datagram and returns its whole length. */
    public int finish(PacketMac mac) {
        mac.tag(out, 0, outBytes, scratch);
        out.putLong(outBytes, scratch.tagWord(0));
        out.putLong(outBytes + Long.BYTES, scratch.tagWord(1));
        return outBytes + PacketMac.TAG_BYTES;
    }

    public void send(Socket socket, long to, PacketMac mac) {
        socket.send(to, out, 0, finish(mac));
    }

    /** With a trailer. The same datagram may be sent again with another. */
    public void send(Socket socket, long to, PacketMac mac, long number, long echo) {
        out.putLong(extend(Long.BYTES), number);
        out.putLong(extend(Long.BYTES), echo);
        send(socket, to, mac);
        outBytes -= TRAILER_BYTES;
    }

    /** Starts reading a datagram, and returns its template ID, or {@link #MALFORMED}. */
    public int open(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_BYTES + Long.BYTES + PacketMac.TAG_BYTES || length > maxReceivedBytes) {
            return MALFORMED;
        }
        headerIn.wrap(buffer, offset);
        if (headerIn.schemaId() != MessageHeaderDecoder.SCHEMA_ID
                || headerIn.version() < versions.oldest()
                || headerIn.minVersion() > versions.newest()) {
            return MALFORMED;
        }
        in = buffer;
        inOffset = offset;
        inBytes = length - PacketMac.TAG_BYTES;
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

    /** The first word of the block, which in a session's datagrams says whose seal it should bear. */
    public long session() {
        return in.getLong(inOffset + HEADER_BYTES);
    }

    /** How much of the open datagram lies between its header and its tag. */
    public int bodyBytes() {
        return inBytes - HEADER_BYTES;
    }

    /** Sends the open datagram on, unchanged. */
    public void forward(Socket socket, long to) {
        socket.send(to, in, inOffset, inBytes + PacketMac.TAG_BYTES);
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

    /** Gives another key to a MAC that is used only with this wire. */
    void rekey(PacketMac mac, Secret secret) {
        mac.rekey(secret);
    }

    public boolean bears(PacketMac mac) {
        if (hasTagOf(mac.expectsAlternative ? mac.alternative : mac)) {
            return true;
        }
        boolean hasOtherTag = mac.alternative != null && hasTagOf(mac.expectsAlternative ? mac : mac.alternative);
        mac.expectsAlternative ^= hasOtherTag;
        return hasOtherTag;
    }

    private boolean hasTagOf(PacketMac mac) {
        mac.tag(in, inOffset, inBytes, scratch);
        int tag = inOffset + inBytes;
        return (scratch.tagWord(0) ^ in.getLong(tag) | scratch.tagWord(1) ^ in.getLong(tag + Long.BYTES)) == 0;
    }

    /** After {@link #bears}, and before {@link #read}: takes the trailer off. False if the datagram is too short for one. */
    public boolean readTrailer() {
        inBytes -= TRAILER_BYTES;
        return inBytes >= HEADER_BYTES + Long.BYTES;
    }

    public long number() {
        return in.getLong(inOffset + inBytes);
    }

    public long echo() {
        return in.getLong(inOffset + inBytes + Long.BYTES);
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
