package io.kestrel.cli;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Segments;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Cluster;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.DiskState;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.replica.HardStateFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes a sealed history of very many segments in little space: each stride is one message and then a hole. */
final class LongHistory {

    static final long GAP_NS = 1_000_000;

    private static final int WRITTEN_BYTES = 4096;

    final long firstTimeNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - TimeUnit.DAYS.toNanos(1);
    /** Of each message, one a stride. */
    final long[] positions;

    private final Geometry geometry;
    private final Path folder;
    private final TermBuffers terms;
    private final Chain chain;
    private final ReplicatedState replicatedState;
    private final Appender appender;

    private int messages;

    LongHistory(Cluster cluster, Path folder, int segments) throws IOException {
        this.geometry = cluster.settings().geometry();
        this.folder = folder;
        this.positions = new long[segments * (geometry.segmentBytes() / geometry.strideBytes())];
        int segmentBytes = geometry.segmentBytes();
        this.terms =
                TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(segmentBytes, 1)]), segmentBytes);
        this.chain = new Chain(geometry);
        this.replicatedState = new ReplicatedState(cluster.id(), geometry);
        this.appender = new Appender(geometry, terms, chain, replicatedState, () -> firstTimeNs + messages * GAP_NS, 1);
        for (int i = 0; i < segments; i++) {
            writeSegment();
        }
        seal(segments);
    }

    /** A log in a folder that is otherwise as {@code format} left it would be taken for a restored copy. */
    static void markAsUsed(Path folder) {
        try (FolderDisk disk = new FolderDisk(folder)) {
            TwoSlotFile<HardStateFile.Contents> ballot =
                    HardStateFile.inspect(disk, new HostMemory(folder)).open(HardStateFile.TYPE);
            HardStateFile.Contents contents = ballot.read();
            ballot.write(contents.with(contents.state().with(DiskState.INTACT)));
        }
    }

    /** Gives another node the same files, as links. */
    void shareWith(Path other) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                if (file.toString().endsWith(".segment")) {
                    Files.createLink(other.resolve(file.getFileName()), file);
                } else if (file.toString().endsWith(".imprints")) {
                    Files.copy(file, other.resolve(file.getFileName()));
                }
            }
        }
    }

    private void writeSegment() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(
                folder.resolve(Segments.name(chain.position())).toFile(), "rw")) {
            file.setLength(geometry.segmentBytes());
            for (int at = 0; at < geometry.segmentBytes(); at += geometry.strideBytes()) {
                if (messages == 0) {
                    appender.claim(Frame.FENCE, 1, 1, ReplicatedState.FENCE_BYTES);
                }
                positions[messages] = appender.claim(Frame.MESSAGE, 1, messages + 1L, Long.BYTES);
                long left = geometry.strideEnd(chain.position()) - appender.position();
                appender.claim(Frame.MARKER, 0, 0, (int) left - Frame.HEADER_BYTES);
                appender.flush();
                replicatedState.apply(chain.batch());
                replicatedState.onCommit(chain.position());
                messages++;
                file.seek(at);
                byte[] written = new byte[WRITTEN_BYTES];
                appender.buffer().getBytes(at, written);
                file.write(written);
            }
        }
    }

    private void seal(int segments) throws IOException {
        List<Hash> digests =
                IntStream.range(0, segments).parallel().mapToObj(this::digest).toList();
        int perFile = geometry.strideBytes() / SegmentDigest.BYTES;
        Hash previous = Hash.ORIGIN;
        for (int first = 0; first < segments; first += perFile) {
            UnsafeBuffer file = new UnsafeBuffer(new byte[geometry.strideBytes()]);
            for (int i = first; i < Math.min(segments, first + perFile); i++) {
                SegmentDigest imprint = new SegmentDigest(start(i), start(i + 1), previous, digests.get(i));
                imprint.write(file, (i - first) * SegmentDigest.BYTES);
                previous = imprint.head();
            }
            Files.write(folder.resolve(HexFormat.of().toHexDigits(start(first)) + ".imprints"), file.byteArray());
        }
    }

    /** The holes are not read, which would fill the page cache with zeros. */
    private Hash digest(int segment) {
        try (RandomAccessFile file = new RandomAccessFile(
                folder.resolve(Segments.name(start(segment))).toFile(), "r")) {
            Hasher hasher = new Hasher();
            byte[] stride = new byte[geometry.strideBytes()];
            for (int at = 0; at < geometry.segmentBytes(); at += stride.length) {
                file.seek(at);
                file.readFully(stride, 0, WRITTEN_BYTES);
                hasher.add(new UnsafeBuffer(stride), stride.length);
            }
            return hasher.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long start(int segment) {
        return (long) segment * geometry.segmentBytes();
    }
}
