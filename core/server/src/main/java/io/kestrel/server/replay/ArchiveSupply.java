package io.kestrel.server.replay;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;

/** Fills a node's {@link Sweep} from its archive. The disk writes each stride straight into the ring. */
public final class ArchiveSupply implements Sweep.Supply {
    private final ArchiveReader archive;
    private final Network network;
    private final TermBuffers terms;
    private final TermBuffers ring;
    private final int strideBytes;
    private final Queue<ReadRequest<Integer>> reads = new ArrayDeque<>();
    private long end;

    /** @param terms the node's own */
    public ArchiveSupply(ArchiveReader archive, Network network, TermBuffers terms, TermBuffers ring, long start) {
        this.archive = archive;
        this.network = network;
        this.terms = terms;
        this.ring = ring;
        this.strideBytes = archive.geometry.strideBytes();
        this.end = start;
    }

    @Override
    public long fill(long limit, long nowNs) {
        for (; !reads.isEmpty() && reads.peek().isDone(); end += strideBytes) {
            // The history is looked at after the read, as a new one puts other bytes at the same offsets.
            if (reads.remove().result() != strideBytes || terms.historyId() != ring.historyId()) {
                return -1;
            }
        }
        for (long next = end + (long) reads.size() * strideBytes;
                next + strideBytes <= Math.min(limit, terms.commit()) && reads.size() < 2 * DiskScheduler.MAX_READS;
                next += strideBytes) {
            ring.reserve(next + strideBytes);
            UnsafeBuffer into =
                    new UnsafeBuffer(ring.ring().buffer(), ring.ring().offset(next), strideBytes);
            reads.add(archive.read(ReadClass.REPLAY, this, next, into, network));
        }
        return end;
    }

    @Override
    public CommitTimes commitTimes() {
        return terms.commitTimes();
    }

    @Override
    public boolean stop() {
        reads.removeIf(ReadRequest::isDone);
        return reads.isEmpty();
    }
}
