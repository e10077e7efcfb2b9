package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.log.Geometry;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Says that a segment is in the store, and where each of its strides is.
 *
 * @param uploader the node whose object this describes. Each has a name of its own for it, so that one that is late
 *     cannot replace a verified object with one that is not. The thousands are the {@linkplain #tagOf tag}, or 0.
 * @param endTimeNs the time of the segment's last batch
 * @param ends where each stride's piece ends in the object
 * @param checksums the CRC32C of each piece, as a zstd frame has bits that do not change what it decodes to
 * @param signature null if an earlier release wrote the index
 */
public record Index(
        SegmentDigest imprint, int uploader, long endTimeNs, int[] ends, int[] checksums, IndexSignature signature) {
    public static final String OBJECT_SUFFIX = ".zst";

    private static final Pattern OURS = Pattern.compile("\\p{XDigit}{7}/[0-7]\\p{XDigit}{15}\\..*");
    private static final String SUFFIX = ".index";
    /** A store's folder holds this many leading digits' worth of the stream: 64 GiB. */
    private static final int FOLDER_DIGITS = 7;

    private static final int TAG_UNIT = 1000;
    private static final Pattern TAGGED = Pattern.compile("[^.]+\\.(\\d{1,7})\\d{3}\\.zst");

    private static final int UPLOADER = SegmentDigest.BYTES;
    private static final int COUNT = UPLOADER + 4;
    private static final int END_TIME = COUNT + 4;
    private static final int PIECES = END_TIME + 8;
    private static final int PIECE_BYTES = 8;

    public static String name(long segment) {
        return stem(segment) + SUFFIX;
    }

    /** Sorts before the index, so that deleting in order never leaves an object without its date. */
    public static String objectName(long segment, int uploader) {
        return stem(segment) + "." + uploader + OBJECT_SUFFIX;
    }

    /** Stands for that head in an object's name, so that a listing tells a fork's objects apart. Earlier releases read such a name too. */
    public static int tagOf(Hash head) {
        return 1 + Math.floorMod(head.first(), Integer.MAX_VALUE / TAG_UNIT - 1);
    }

    /** 0 if the name has none. */
    public static int tagIn(String objectName) {
        Matcher name = TAGGED.matcher(objectName);
        return name.matches() ? Integer.parseInt(name.group(1)) : 0;
    }

    static int uploaderOf(SegmentDigest seal, int node) {
        return tagOf(seal.head()) * TAG_UNIT + node;
    }

    /** The segment that anything of that name belongs to, or -1 if it is none of ours. */
    public static long segmentOf(String name) {
        boolean ours = OURS.matcher(name).matches();
        return ours ? HexFormat.fromHexDigitsToLong(name, FOLDER_DIGITS + 1, FOLDER_DIGITS + 17) : -1;
    }

    /** Whether that is the name of an index, and not of an object or of something that is not ours. */
    public static boolean isName(String name) {
        return segmentOf(name) >= 0 && name.equals(name(segmentOf(name)));
    }

    static int pieces(Geometry geometry) {
        return geometry.segmentBytes() / geometry.strideBytes();
    }

    /** A signed index is an unsigned one, followed by the signature and by a checksum of all that. */
    static int signedBytes(int pieces) {
        return unsignedBytes(pieces) + IndexSignature.bytes(pieces) + Checksum.BYTES;
    }

    /** Null unless those bytes are an intact index of that many pieces. */
    static Index read(UnsafeBuffer buffer, int length, int pieces, Checksum checksum) {
        int unsigned = unsignedBytes(pieces);
        boolean isSigned = length == signedBytes(pieces) && checksum.matches(buffer, 0, length - Checksum.BYTES);
        if ((length != unsigned && !isSigned) || !checksum.matches(buffer, 0, unsigned - Checksum.BYTES)) {
            return null;
        }
        int[] ends = new int[pieces];
        int[] checksums = new int[pieces];
        Arrays.setAll(ends, i -> buffer.getInt(PIECES + i * PIECE_BYTES));
        Arrays.setAll(checksums, i -> buffer.getInt(PIECES + i * PIECE_BYTES + 4));
        IndexSignature signature = isSigned ? IndexSignature.read(buffer, unsigned, pieces) : null;
        Index index = new Index(
                SegmentDigest.read(buffer, 0),
                buffer.getInt(UPLOADER),
                buffer.getLong(END_TIME),
                ends,
                checksums,
                signature);
        return index.imprint != null && IntStream.range(0, pieces).allMatch(i -> ends[i] > index.start(i))
                ? index
                : null;
    }

    public String objectName() {
        return objectName(imprint.segment(), uploader);
    }

    public int objectBytes() {
        return ends[ends.length - 1];
    }

    int start(int piece) {
        return piece == 0 ? 0 : ends[piece - 1];
    }

    int length(int piece) {
        return ends[piece] - start(piece);
    }

    Index with(IndexSignature newSignature) {
        return new Index(imprint, uploader, endTimeNs, ends, checksums, newSignature);
    }

    /** Returns its length. The index must be signed. */
    int write(UnsafeBuffer buffer, Checksum checksum) {
        imprint.write(buffer, 0);
        buffer.putInt(UPLOADER, uploader);
        buffer.putInt(COUNT, ends.length);
        buffer.putLong(END_TIME, endTimeNs);
        for (int i = 0; i < ends.length; i++) {
            buffer.putInt(PIECES + i * PIECE_BYTES, ends[i]);
            buffer.putInt(PIECES + i * PIECE_BYTES + 4, checksums[i]);
        }
        signature.write(buffer, checksum.append(buffer, 0, unsignedBytes(ends.length) - Checksum.BYTES));
        return checksum.append(buffer, 0, signedBytes(ends.length) - Checksum.BYTES);
    }

    /** Sorts just before the names of that segment. */
    public static String stem(long segment) {
        String digits = HexFormat.of().toHexDigits(segment);
        return digits.substring(0, FOLDER_DIGITS) + "/" + digits;
    }

    private static int unsignedBytes(int pieces) {
        return PIECES + pieces * PIECE_BYTES + Checksum.BYTES;
    }
}
