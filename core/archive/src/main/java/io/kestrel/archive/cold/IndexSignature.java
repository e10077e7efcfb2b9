package io.kestrel.archive.cold;

import io.kestrel.archive.Hash;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The end of an {@link Index}, by which a single piece of the object can be shown to be what a node uploaded.
 *
 * @param keyId says which key made the MAC, as the nodes' key can be replaced
 * @param pieceHashes the SHA-256 of each compressed piece
 * @param streamId as each stream that is founded under one key uses the same names
 * @param mac covers all of the index before it
 */
public record IndexSignature(long keyId, List<Hash> pieceHashes, long streamId, Hash mac) {
    static int bytes(int pieces) {
        return 2 * Long.BYTES + (pieces + 1) * Hash.BYTES;
    }

    static IndexSignature read(UnsafeBuffer buffer, int at, int pieces) {
        List<Hash> hashes = IntStream.range(0, pieces)
                .mapToObj(i -> Hash.read(buffer, at + Long.BYTES + i * Hash.BYTES))
                .toList();
        int end = at + Long.BYTES + pieces * Hash.BYTES;
        return new IndexSignature(buffer.getLong(at), hashes, buffer.getLong(end), Hash.read(buffer, end + Long.BYTES));
    }

    void write(UnsafeBuffer buffer, int at) {
        buffer.putLong(at, keyId);
        int end = at + Long.BYTES;
        for (Hash hash : pieceHashes) {
            buffer.putBytes(end, hash.bytes());
            end += Hash.BYTES;
        }
        buffer.putLong(end, streamId);
        buffer.putBytes(end + Long.BYTES, mac.bytes());
    }
}
