package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.os.FolderDisk;
import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Counters;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.MarkerMac;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.os.HostMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.MutableDirectBuffer;

/** One life of a log over a real folder: recovered when made, and then written by the test's own thread. */
final class Archive implements Appender.Checkpoints, Recovery.Listener, AutoCloseable {
    static final int SEGMENT = 64 << 10;
    static final Geometry GEOMETRY = Geometry.of(SEGMENT);
    /** As many strides to a segment as a real node has. */
    static final Geometry FINE = new Geometry(64 * GEOMETRY.strideBytes(), GEOMETRY.strideBytes());

    static final int PAYLOAD_BYTES = 3000;
    static final MarkerMac MAC = (epoch, commit) -> (31 * epoch + Long.hashCode(commit)) | 1;

    final Counters counters = new Counters();
    final Memory memory;
    final FolderDisk disk;
    final Segments segments;
    final Geometry geometry;
    final TermBuffers terms;
    final Chain chain;
    final DiskWriter writer;
    final StreamReader reader;
    final LogBreak logBreak;
    /** Where each message of this life is. */
    final List<Long> positions = new ArrayList<>();

    long recoveredFrom;
    long timeNs;
    int epoch = 1;
    /** False to write as an earlier release did. */
    boolean markersHaveMacs = true;

    private final long clusterId;
    private final TailCopy tail;
    private long commit;
    private long nowNs;
    /** How far the writer's clock moves at each reading, which decides whether it takes the disk for a quick one. */
    long tickNs = 100_000;

    Archive(Path folder) {
        this(folder, 42);
    }

    Archive(Path folder, long clusterId) {
        this(folder, clusterId, GEOMETRY);
    }

    Archive(Path folder, long clusterId, Geometry geometry) {
        this(folder, clusterId, geometry, disk -> disk);
    }

    Archive(Path folder, long clusterId, Geometry geometry, Function<FolderDisk, Disk> mount) {
        this.clusterId = clusterId;
        this.geometry = geometry;
        this.memory = new HostMemory(folder);
        this.terms = TermBuffers.create(
                memory.allocate(TermBuffers.regionBytes(geometry.segmentBytes(), 4)), geometry.segmentBytes());
        this.chain = new Chain(geometry);
        this.disk = new FolderDisk(folder);
        this.segments = new Segments(new SmallFiles(mount.apply(disk), memory, clusterId, 0), geometry, counters);
        try {
            Recovery recovery = new Recovery(segments, memory, clusterId, MAC);
            recovery.run(terms, chain, this);
            this.logBreak = recovery.findBreak(0);
            recovery.finish(logBreak);
        } catch (RuntimeException e) {
            disk.close();
            throw e;
        }
        this.tail = segments.tailCopy(memory, this::copyTail, () -> {});
        this.writer = new DiskWriter(
                segments,
                terms.ring(),
                tail,
                end(),
                memory,
                () -> nowNs += tickNs,
                counters,
                DiskWriter.Listener.NONE,
                () -> {});
        this.reader = new StreamReader(terms, segments, geometry);
    }

    static void flipBit(Path file, long offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) offset] ^= 1;
        Files.write(file, bytes);
    }

    long end() {
        return chain.position();
    }

    /** Adds a message, stamped 10 ns after the last, and returns where its batch starts. */
    long append() {
        long start = end();
        timeNs += 10;
        Appender appender = new Appender(geometry, terms, chain, this, () -> timeNs, epoch);
        positions.add(appender.claim(Frame.MESSAGE, 1, chain.messages() + 1, PAYLOAD_BYTES));
        appender.buffer().setMemory(appender.payloadOffset(positions.getLast()), PAYLOAD_BYTES, (byte) 7);
        appender.flush();
        writer.extendTo(end(), terms.commit());
        return start;
    }

    /** Adds a marker that states what is committed. */
    void appendMarker() {
        Appender appender = new Appender(geometry, terms, chain, this, () -> timeNs, epoch);
        appender.claim(Frame.MARKER, markersHaveMacs ? MAC.of(epoch, commit) : 0, commit, 0);
        appender.flush();
        writer.extendTo(end(), terms.commit());
        sync();
    }

    private void copyTail() {
        while (tail.isBusy()) {
            tail.doWork();
        }
    }

    void recordCommit() {
        segments.commitRecord().advance(0, epoch, commit, new TailHash());
    }

    void sync() {
        for (int steps = 0; writer.doWork() > 0; steps++) {
            assertThat(steps).isLessThan(100);
        }
    }

    /** Appends, syncs and commits, half a segment at a time, until the log is that long. */
    void commitUntil(long position) {
        while (end() < position) {
            append();
            if (end() - commit > SEGMENT / 2 || end() >= position) {
                sync();
                commit = end();
                terms.publish(commit);
            }
        }
    }

    void truncateTo(long position) {
        chain.rewindTo(new Batch().wrap(terms.ring().buffer(), terms.ring().offset(position)));
        writer.cutTo(position);
        epoch++;
    }

    @Override
    public int checkpointBytes() {
        return Checkpoint.HEAD_BYTES;
    }

    @Override
    public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
        Checkpoint.writeHead(buffer, offset, geometry.segmentBytes(), clusterId, commit);
    }

    @Override
    public void onStart(long segment) {
        recoveredFrom = segment;
    }

    @Override
    public void onBatch(Batch batch) {}

    @Override
    public void close() {
        writer.close();
        tail.close();
        segments.commitRecord().close();
        disk.close();
    }
}
