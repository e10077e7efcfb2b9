package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;

import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Somebody who can write to one node's data folder, but does not have the nodes' key. */
record FolderForger(Disaster.Site site) {
    /** CRC32C's polynomial. Flipping its bits anywhere in a batch leaves the checksum as it was. */
    private static final long POLYNOMIAL = 0x1_05EC_76F1L;

    private static final int PREVIOUS_CHECKSUM_OFFSET = 16;

    FolderForger changeMessage(long position) {
        return changeBytesAt(position + Frame.HEADER_BYTES);
    }

    FolderForger changeBytesAt(long position) {
        int offset = (int) (position % SEGMENT_BYTES);
        for (int bit = 0; bit < Long.SIZE; bit++) {
            if ((POLYNOMIAL >> bit & 1) != 0) {
                site.drive.folder().flipBit(Segments.name(position - offset), offset + bit / 8, bit % 8);
            }
        }
        return this;
    }

    /** Flips one bit of a message in the last segment, and computes the checksums of its batch and all later ones anew. */
    FolderForger changeMessageAndChecksums(long position) {
        long segment = position & -SEGMENT_BYTES;
        byte[] before = site.drive.folder().syncedBytes(Segments.name(segment)).clone();
        UnsafeBuffer after = new UnsafeBuffer(before.clone());
        after.byteArray()[(int) (position - segment) + Frame.HEADER_BYTES] ^= 1;
        Batch batch = new Batch().wrap(after, 0);
        int checksum = batch.previousCrc();
        for (int at = 0; at < before.length && batch.wrap(after, at).position() == segment + at; at += batch.length()) {
            after.putInt(at + PREVIOUS_CHECKSUM_OFFSET, checksum);
            CRC32C crc = new CRC32C();
            crc.update(after.byteArray(), at + Integer.BYTES, batch.length() - Integer.BYTES);
            checksum = (int) crc.getValue();
            after.putInt(at, checksum);
        }
        BitSet changed = BitSet.valueOf(before);
        changed.xor(BitSet.valueOf(after.byteArray()));
        changed.stream().forEach(bit -> site.drive.folder().flipBit(Segments.name(segment), bit / 8, bit % 8));
        return this;
    }

    /** Gives the segment that holds the position a seal that matches it. */
    FolderForger reseal(long position) {
        long segment = position & -SEGMENT_BYTES;
        SmallFiles files = site.smallFiles(site.host.start("forger"));
        DigestCatalog catalog = new DigestCatalog(files.disk(), files.memory(), Geometry.of(SEGMENT_BYTES));
        UnsafeBuffer bytes = new UnsafeBuffer(site.drive.folder().syncedBytes(Segments.name(segment)));
        SegmentDigest seal = catalog.get(segment);
        catalog.put(
                new SegmentDigest(segment, seal.end(), seal.previous(), new Hasher().hash(bytes, 0, SEGMENT_BYTES)));
        return this;
    }

    /** Leaves the folder as bare of keyed hashes as an earlier release's. */
    FolderForger removeHashes() {
        var disk = site.smallFiles(site.host.start("forger")).disk();
        disk.list().stream()
                .filter(name -> name.endsWith(".hashes") || name.equals(CommitRecord.FILE))
                .forEach(disk::delete);
        disk.syncFolder();
        return this;
    }

    /** Leaves the node with nothing to say about the segment that holds the position. */
    void removeSegmentAndSeals(long position) {
        var disk = site.smallFiles(site.host.start("forger")).disk();
        disk.list().stream().filter(name -> name.endsWith(".imprints")).forEach(disk::delete);
        disk.delete(Segments.name(position & -SEGMENT_BYTES));
        disk.syncFolder();
    }
}
