package io.kestrel.server.backup;

import static io.kestrel.archive.cold.ManifestHeader.MAX_BYTES;
import static io.kestrel.archive.cold.ManifestHeader.NAME;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Fields;
import io.kestrel.archive.Hash;
import io.kestrel.archive.cold.ManifestHeader;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.UnsignedException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Memory;
import io.kestrel.server.audit.Head;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Says what a backup holds. A backup replaces this object last, so one that is interrupted leaves the one before it whole.
 *
 * @param cut its end is 0 until the first backup to that place has finished
 * @param start the first segment
 * @param expiredEnd all before this had expired. It is stored after the MAC
 * @param hash stands for every byte before the cut's end
 * @param timeNs when the cut was made, in nanoseconds since 1970
 * @param author the key that took the backup. The nodes' key can derive its secret
 * @param mac covers all the rest but {@code expiredEnd} and {@code snapshots}, under that secret, as earlier releases expect
 * @param snapshots those from which the services would start after a restore
 */
public record Manifest(
        long clusterId,
        int segmentBytes,
        Cut cut,
        long start,
        long expiredEnd,
        Hash hash,
        long timeNs,
        Grant author,
        Hash mac,
        List<Snapshot> snapshots) {
    /** What fits in {@link ManifestHeader#MAX_BYTES} beside the longest history. */
    static final int MAX_SNAPSHOTS = 200;

    /** Names a service's snapshot. */
    public record Snapshot(int client, long position, int version) {}

    /** A manifest that is signed by that key, and names no snapshot. */
    static Manifest of(Cluster cluster, Cut cut, long start, long expiredEnd, Hash hash, long timeNs, Key key) {
        int segmentBytes = cluster.settings().segmentBytes();
        Manifest draft = new Manifest(
                cluster.id(), segmentBytes, cut, start, expiredEnd, hash, timeNs, key.grant(), Hash.ORIGIN, List.of());
        return draft.with(draft.macUnder(key), List.of());
    }

    Manifest with(Hash newMac, List<Snapshot> named) {
        return new Manifest(clusterId, segmentBytes, cut, start, expiredEnd, hash, timeNs, author, newMac, named);
    }

    /** Null if the store has none. Throws if it is damaged, or does not fit that cluster. */
    static Manifest readFrom(Store store, Cluster cluster, Memory memory) {
        Fields in = ManifestHeader.open(store, memory);
        if (in == null) {
            return null;
        }
        ManifestHeader header = ManifestHeader.read(in);
        if (header == null) {
            throw new KestrelException("The file named " + NAME + " in " + store.location()
                    + " is damaged; put back a sound copy, or use another backup.");
        }
        Manifest found = read(header, in);
        if (found.clusterId != cluster.id()) {
            throw new KestrelException(
                    store.location() + " holds another cluster's backup; pass that cluster's file, or another folder.");
        }
        if (found.segmentBytes != cluster.settings().segmentBytes()) {
            throw new KestrelException("The backup has segments of " + found.segmentBytes
                    + " bytes; put that size back in the cluster file, as it cannot change.");
        }
        return found;
    }

    private static Manifest read(ManifestHeader header, Fields in) {
        Cut cut = new Cut(header.streamId(), header.history(), header.end());
        long start = in.nextLong();
        Hash hash = nextHash(in);
        long timeNs = in.nextLong();
        Grant author = Grant.decode(in.nextLong(), in.nextInt(), in.nextInt(), in.nextInt());
        Hash mac = nextHash(in);
        long expiredEnd = in.hasNext() ? Math.min(start, in.nextLong()) : start;
        List<Snapshot> snapshots = new ArrayList<>();
        while (in.hasNext()) {
            snapshots.add(new Snapshot(in.nextInt(), in.nextLong(), in.nextInt()));
        }
        return new Manifest(
                header.clusterId(),
                header.segmentBytes(),
                cut,
                start,
                expiredEnd,
                hash,
                timeNs,
                author,
                mac,
                snapshots);
    }

    public Head head() {
        return new Head(cut.position(), hash);
    }

    boolean isFinished() {
        return cut.end() > 0;
    }

    /** Throws unless a key that descends from the nodes' key, and that may take a backup, has signed this. */
    void requireSignature(List<Key> nodeKeys) {
        if (author == null
                || !author.mayReadEverything()
                || nodeKeys.stream().noneMatch(nodeKey -> mac.equals(macUnder(nodeKey.issue(author))))) {
            throw new UnsignedException("The backup's " + NAME);
        }
    }

    void writeTo(Store store, Memory memory) {
        UnsafeBuffer buffer = memory.allocate(MAX_BYTES);
        Fields out = put(putSignedFields(buffer), mac).putLong(expiredEnd);
        snapshots.forEach(
                named -> out.putInt(named.client).putLong(named.position).putInt(named.version));
        store.put(NAME, buffer, new Checksum().append(buffer, 0, out.written().length));
    }

    private Hash macUnder(Key key) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[MAX_BYTES]);
        return Backup.signer(key, cut)
                .signObject(NAME, buffer, putSignedFields(buffer).written().length);
    }

    private Fields putSignedFields(UnsafeBuffer buffer) {
        Fields out = new ManifestHeader(clusterId, segmentBytes, cut.streamId(), cut.history(), cut.end())
                .write(new Fields(buffer))
                .putLong(start);
        return put(out, hash)
                .putLong(timeNs)
                .putLong(author.keyId())
                .putInt(author.role().ordinal())
                .putInt(author.firstClient())
                .putInt(author.lastClient());
    }

    private static Fields put(Fields out, Hash hash) {
        return out.putLong(hash.first())
                .putLong(hash.second())
                .putLong(hash.third())
                .putLong(hash.fourth());
    }

    private static Hash nextHash(Fields in) {
        return new Hash(in.nextLong(), in.nextLong(), in.nextLong(), in.nextLong());
    }
}
