package io.kestrel.archive.cold;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Strides;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.StreamId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The committed part of the unfinished segment in a store. It is kept as one <i>piece</i> for each stride: an object with that
 * stride's batches from its start.
 *
 * <p>A piece's name says where it ends, so a stride that has grown gets a new object, and the shorter one is deleted afterwards. Nothing
 * is overwritten, and so a write that arrives late cannot shorten the tail. An instance belongs to one thread, and throws what the store does.
 */
public final class StoredTail {
    /** Where a cold store keeps the pieces. It sorts after every segment. */
    public static final String FOLDER = "tails/";

    /** The stream, the history and the end. {@link HistoryStore} would take a hyphen for the start of its own suffix. */
    private static final Pattern NAME =
            Pattern.compile("[a-z]+/(\\p{XDigit}{16})_(\\p{XDigit}{16})_([0-7]\\p{XDigit}{15})\\..*");

    /** The signature follows the data as a skippable frame, so that {@code zstd -d} can read a piece. */
    private static final int SKIPPABLE_FRAME = 0x184D2A50;

    private static final int KEY_ID = 2 * Integer.BYTES;
    private static final int MAC = KEY_ID + Long.BYTES;
    private static final int TRAILER_BYTES = MAC + Hash.BYTES;
    /** In place of a key's ID, where the trailer has a plain SHA-256 of the frame. */
    private static final long UNSIGNED = -1;

    /** Ends the name of a voucher. Earlier releases take one for the remains of an upload, and delete it with its segment's pieces. */
    private static final String VOUCHER_SUFFIX = ".voucher";

    /** One object, or what a crash has left of its upload. {@code history} is the ID of the history that wrote it. */
    public record Piece(String name, long history, long end) {
        public boolean isFinished() {
            return name.endsWith(Index.OBJECT_SUFFIX);
        }
    }

    private final Store store;
    private final String folder;
    private final Geometry geometry;
    private final Memory memory;
    private final IndexSigner signer;
    private final Codec codec = new Codec();

    /** What the log had in the place of each listed piece, as far as that has been seen. The log may have expired it since. */
    private final Map<String, Hash> digests = new HashMap<>();

    private UnsafeBuffer object;
    private UnsafeBuffer readBack;
    private long streamId;
    private History history = History.ORIGINAL;
    private List<Piece> pieces = List.of();

    /** An ancestor's count too, though they are named for an end that it never reached. */
    private List<String> vouchers = List.of();
    /** Empty until {@link #requireSignatures} is called. */
    private List<IndexSigner> requiredSigners = List.of();

    private LongPredicate mayReplacePieces = _ -> true;

    /**
     * It knows of no piece until {@link #list} is called.
     *
     * @param signer null to go by checksums alone, as a backup does, whose manifest vouches for the stream
     */
    public StoredTail(Store store, String folder, Geometry geometry, Memory memory, IndexSigner signer) {
        this.store = store;
        this.folder = folder;
        this.geometry = geometry;
        this.memory = memory;
        this.signer = signer;
    }

    /** As the other {@link #list}, for the stream that the store's identity names. */
    public StoredTail list(History wanted) {
        StoreIdentity identity = StoreIdentity.readFrom(store, memory);
        return list(identity == null ? StreamId.UNKNOWN : identity.streamId(), wanted);
    }

    /** Finds the pieces that are part of that history: its own, and those of its ancestors that hold nothing which it gave up. */
    public StoredTail list(long stream, History wanted) {
        streamId = stream;
        history = wanted;
        List<Piece> listed = HistoryStore.namesAfter(store, folder)
                .takeWhile(name -> name.startsWith(folder))
                .map(NAME::matcher)
                .filter(name -> name.matches() && !StreamId.differ(number(name, 1), stream))
                .map(name -> new Piece(name.group(), number(name, 2), number(name, 3)))
                .toList();
        vouchers = listed.stream()
                .filter(piece -> piece.name.endsWith(VOUCHER_SUFFIX) && isOfLineage(piece))
                .map(Piece::name)
                .toList();
        pieces = listed.stream()
                .filter(this::isOfHistory)
                .sorted(Comparator.comparingLong(Piece::end).reversed())
                .toList();
        digests.keySet().retainAll(pieces.stream().map(Piece::name).toList());
        return this;
    }

    /**
     * From now on a piece is read only if one of those has signed it, and so is a whole segment that has taken its place. A restore needs
     * that, as it has no other copy to compare with.
     */
    void requireSignatures(List<IndexSigner> signers, ColdReader segments) {
        mayReplacePieces = segment -> segments.proveSeal(segment, signers);
        requiredSigners = signers;
    }

    /** As of the last listing, with the one that ends last first. */
    public List<Piece> pieces() {
        return pieces;
    }

    /** The finished pieces of one stride, longest first. */
    public List<Piece> piecesOf(long stride) {
        return pieces.stream()
                .filter(piece -> piece.isFinished() && strideOf(piece) == stride)
                .toList();
    }

    /** Where the last piece ends, whether or not it is sound; 0 if there is none. */
    public long end() {
        return pieces.stream()
                .filter(Piece::isFinished)
                .mapToLong(Piece::end)
                .max()
                .orElse(0);
    }

    /**
     * Fills the buffer with that stride up to {@code end}, and with zeros from there. Returns false if the store has no sound copy.
     *
     * @param segments supplies the stride if its segment has been finished since the listing
     */
    public boolean read(long stride, long end, UnsafeBuffer into, ColdSource segments) {
        int bytes = (int) Math.min(end - stride, geometry.strideBytes());
        boolean isRead = readListed(stride, bytes, into)
                || list(streamId, history).readListed(stride, bytes, into)
                || (mayReplacePieces.test(geometry.segmentStart(stride)) && segments.read(stride, into));
        zeroFrom(bytes, into);
        return isRead;
    }

    /** Fills the buffer with that piece. Returns false if it is missing or damaged, or if this reader's signer did not sign it. */
    public boolean read(Piece piece, UnsafeBuffer into) {
        return read(piece, into, false);
    }

    /** @param takesOtherKey whether to read a piece that another key has signed by its checksums */
    public boolean read(Piece piece, UnsafeBuffer into, boolean takesOtherKey) {
        return new Failover<>(store.copies()).first(copy -> read(copy, piece, into, takesOtherKey) ? copy : null)
                != null;
    }

    /** Uploads the buffer's stride up to that end, for the stream and history of the last listing, and reads it back. */
    public Piece write(long end, UnsafeBuffer stride) {
        String name = nameOf(end, Index.OBJECT_SUFFIX);
        Piece piece = new Piece(name, history.id(), end);
        zeroFrom((int) (end - strideOf(piece)), stride);
        int frameBytes = codec.compress(stride, object(), 0);
        object.putInt(frameBytes, SKIPPABLE_FRAME);
        object.putInt(frameBytes + Integer.BYTES, TRAILER_BYTES - KEY_ID);
        object.putLong(frameBytes + KEY_ID, signer == null ? UNSIGNED : signer.keyId());
        Hash proof =
                signer == null ? new Hasher().hash(object, 0, frameBytes) : signer.signObject(name, object, frameBytes);
        object.putBytes(frameBytes + MAC, proof.bytes());
        store.put(name, object, frameBytes + TRAILER_BYTES);
        // While the nodes' key changes, a node with the other key may just have written the same piece.
        if (!read(piece, readBack(), true)) {
            // A restore would take a damaged piece for a sign that messages are missing.
            store.delete(name);
            throw Store.failure(name + " did not read back from " + store.location() + " as it was written");
        }
        return piece;
    }

    /**
     * Sees to a <i>voucher</i> for the seal of the last whole segment: a signature, for when that segment's index has none of the nodes'.
     * It is named for the end of the unfinished segment, and so goes once that is stored.
     */
    public void vouchFor(SegmentDigest seal) {
        if (!isVouchedFor(seal, List.of(signer))) {
            String name = nameOf(seal.end() + geometry.segmentBytes(), VOUCHER_SUFFIX);
            object().putBytes(0, voucher(name, seal, signer).bytes());
            store.put(name, object, Hash.BYTES);
        }
    }

    /** Whether the last listing had a voucher for that seal by one of those. */
    boolean isVouchedFor(SegmentDigest seal, List<IndexSigner> signers) {
        return vouchers.stream()
                .anyMatch(name -> null
                        != new Failover<>(store.copies()).first(copy -> {
                            Hash found =
                                    copy.get(name, 0, object(), Hash.BYTES) == Hash.BYTES ? Hash.read(object, 0) : null;
                            return signers.stream()
                                            .anyMatch(known ->
                                                    voucher(name, seal, known).equals(found))
                                    ? copy
                                    : null;
                        }));
    }

    private static Hash voucher(String name, SegmentDigest seal, IndexSigner by) {
        return by.signObject(name, new UnsafeBuffer(seal.head().bytes()), Hash.BYTES);
    }

    private String nameOf(long end, String suffix) {
        return "%s%016x_%016x_%016x%s".formatted(folder, streamId, history.id(), end, suffix);
    }

    /**
     * Deletes the listed pieces that are of no more use, given that the store has this history's pieces from {@code segment} up to
     * {@code end}.
     *
     * @param ownsStore whether the pieces of earlier histories may go too
     * @param needsNoPieces whether this very store has an earlier segment whole, or that segment has expired
     * @param mayGo has the last word on each finished piece
     */
    public void deleteReplaced(
            long segment, long end, boolean ownsStore, LongPredicate needsNoPieces, Predicate<Piece> mayGo) {
        Map<Long, Boolean> verdicts = new HashMap<>();
        for (Piece piece : pieces) {
            if (!ownsStore && piece.history != history.id()) {
                continue;
            }
            boolean isReplaced = piece.end <= segment
                    ? verdicts.computeIfAbsent(segmentOf(piece), needsNoPieces::test)
                    : piece.end < Math.min(end, geometry.strideEnd(strideOf(piece)));
            if (isReplaced && (!piece.isFinished() || mayGo.test(piece))) {
                store.delete(piece.name);
            }
        }
    }

    /** The log has those bytes in the piece's stride. */
    public void remember(Piece piece, UnsafeBuffer stride) {
        digests.put(piece.name, digestOf(piece, stride));
    }

    /** Whether the piece, as it is now, is shown to hold no bytes but that log's. A damaged one holds none. */
    public boolean isOf(Piece piece, Strides log) {
        if (!digests.containsKey(piece.name) && strideOf(piece) + log.read(strideOf(piece), readBack()) >= piece.end) {
            remember(piece, readBack);
        }
        Hash ours = digests.get(piece.name);
        return ours != null && (!read(piece, readBack(), true) || ours.equals(digestOf(piece, readBack)));
    }

    private Hash digestOf(Piece piece, UnsafeBuffer stride) {
        return new Hasher().hash(stride, 0, (int) (piece.end - strideOf(piece)));
    }

    /** For each segment that has finished pieces, where the last of them ends. */
    NavigableMap<Long, Long> endsBySegment() {
        return pieces.stream()
                .filter(Piece::isFinished)
                .collect(Collectors.toMap(this::segmentOf, Piece::end, Math::max, TreeMap::new));
    }

    /** Unless signatures are required, a piece of another key is read by its checksums, as the key may have been changed since. */
    public boolean readListed(long stride, int bytes, UnsafeBuffer into) {
        return piecesOf(stride).stream()
                .anyMatch(piece -> piece.end >= stride + bytes && (read(piece, into) || read(piece, into, true)));
    }

    private boolean read(Store copy, Piece piece, UnsafeBuffer into, boolean takesOtherKey) {
        int length = copy.get(piece.name, 0, object(), object.capacity());
        int frameBytes = length - TRAILER_BYTES;
        boolean isDecoded = frameBytes > 0
                && object.getInt(frameBytes) == SKIPPABLE_FRAME
                && object.getInt(frameBytes + Integer.BYTES) == TRAILER_BYTES - KEY_ID
                && (signer == null ? isIntact(frameBytes) : isBelieved(piece, frameBytes, takesOtherKey))
                && codec.decompress(object, 0, frameBytes, into);
        Chain chain = new Chain(geometry);
        chain.startAt(strideOf(piece));
        return isDecoded && chain.extendThrough(into, 0, (int) (piece.end - strideOf(piece)));
    }

    /**
     * A zstd frame has bits that do not change what it decodes to, so only a digest shows all damage. A signed piece has none, which
     * takes both another ID and other bytes in the digest's place.
     */
    private boolean isIntact(int frameBytes) {
        boolean hasDigest = new Hasher().hash(object, 0, frameBytes).equals(Hash.read(object, frameBytes + MAC));
        return hasDigest == (object.getLong(frameBytes + KEY_ID) == UNSIGNED);
    }

    private boolean isBelieved(Piece piece, int frameBytes, boolean takesOtherKey) {
        long keyId = object.getLong(frameBytes + KEY_ID);
        return Stream.concat(Stream.of(signer), requiredSigners.stream())
                .filter(known -> known.keyId() == keyId)
                .findFirst()
                .map(known ->
                        known.signObject(piece.name, object, frameBytes).equals(Hash.read(object, frameBytes + MAC)))
                .orElse(takesOtherKey && requiredSigners.isEmpty());
    }

    private boolean isOfHistory(Piece piece) {
        return isOfLineage(piece) && piece.end > 0 && history.idAt(piece.end - 1) <= piece.history;
    }

    private boolean isOfLineage(Piece piece) {
        return piece.history == 0 || history.jumps().stream().anyMatch(jump -> jump.position() == piece.history);
    }

    private long segmentOf(Piece piece) {
        return geometry.segmentStart(piece.end - 1);
    }

    private long strideOf(Piece piece) {
        return geometry.strideStart(piece.end - 1);
    }

    private UnsafeBuffer readBack() {
        readBack = readBack == null ? memory.allocate(geometry.strideBytes()) : readBack;
        return readBack;
    }

    private UnsafeBuffer object() {
        if (object == null) {
            object = memory.allocate(Codec.bound(geometry.strideBytes()) + TRAILER_BYTES);
        }
        return object;
    }

    private static void zeroFrom(int offset, UnsafeBuffer stride) {
        if (offset < stride.capacity()) {
            stride.setMemory(offset, stride.capacity() - offset, (byte) 0);
        }
    }

    private static long number(Matcher name, int group) {
        return HexFormat.fromHexDigitsToLong(name.group(group));
    }
}
