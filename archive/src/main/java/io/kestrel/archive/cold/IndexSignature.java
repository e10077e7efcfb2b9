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
 * @param mac covers all of the index before it
 */
public record IndexSignature(long keyId, List<Hash> pieceHashes, Hash mac) {
    static int bytes(int pieces) {
        return Long.BYTES + (pieces + 1) * Hash.BYTES;
    }

    static IndexSignature read(UnsafeBuffer buffer, int at, int pieces) {
        List<Hash> hashes = IntStream.rangeClosed(0, pieces)
                .mapToObj(i -> Hash.read(buffer, at + Long.BYTES + i * Hash.BYTES))
                .toList();
        return new IndexSignature(buffer.getLong(at), hashes.subList(0, pieces), hashes.getLast());
    }

    void write(UnsafeBuffer buffer, int at) {
        buffer.putLong(at, keyId);
        for (int i = 0; i <= pieceHashes.size(); i++) {
            Hash hash = i < pieceHashes.size() ? pieceHashes.get(i) : mac;
            buffer.putBytes(at + Long.BYTES + i * Hash.BYTES, hash.bytes());
        }
    }
}
