package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.log.StreamId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/** Signs indexes with a secret that the nodes have and the store does not, and checks those signatures. It belongs to one thread. */
public final class IndexSigner {
    private final UnaryOperator<Hash> mac;
    private final long keyId;
    private final LongSupplier streamId;
    private final Hasher hasher = new Hasher();
    private final Checksum checksum = new Checksum();

    /** @param mac computes the MAC of a hash under that secret */
    public IndexSigner(UnaryOperator<Hash> mac, LongSupplier streamId) {
        this.streamId = streamId;
        this.mac = mac;
        this.keyId = mac.apply(Hash.ORIGIN).first();
    }

    /** Names the secret, without giving it away. */
    public long keyId() {
        return keyId;
    }

    /** The MAC of an object's name and bytes. No name starts as an index does, so neither can pass for the other. */
    public Hash signObject(String name, UnsafeBuffer bytes, int length) {
        hasher.add(new UnsafeBuffer(name.getBytes(StandardCharsets.US_ASCII)), name.length());
        hasher.add(bytes, length);
        return mac.apply(hasher.finish());
    }

    Index sign(Index index, List<Hash> pieceHashes) {
        long stream = streamId.getAsLong();
        Index draft = index.with(new IndexSignature(keyId, pieceHashes, stream, Hash.ORIGIN));
        return index.with(new IndexSignature(keyId, pieceHashes, stream, macOf(draft)));
    }

    /** Whether the index says that this key signed it. Otherwise an earlier release wrote it, or the key has been replaced since. */
    boolean isNamedBy(Index index) {
        return index.signature() != null && index.signature().keyId() == keyId;
    }

    /** Whether the index says that it is of another stream than this node's log, whichever key signed it. */
    boolean isOfOtherStream(Index index) {
        return index.signature() != null && StreamId.differ(index.signature().streamId(), streamId.getAsLong());
    }

    /** Whether the index has been changed since this key signed it. */
    boolean disowns(Index index) {
        return isNamedBy(index) && !index.signature().mac().equals(macOf(index));
    }

    /** Whether this key signed the index as it is, and for this stream. */
    boolean hasSigned(Index index) {
        return isNamedBy(index) && !disowns(index) && !isOfOtherStream(index);
    }

    private Hash macOf(Index index) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Index.signedBytes(index.ends().length)]);
        hasher.add(bytes, index.write(bytes, checksum) - Checksum.BYTES - Hash.BYTES);
        return mac.apply(hasher.finish());
    }
}
