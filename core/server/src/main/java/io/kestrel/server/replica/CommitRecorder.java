package io.kestrel.server.replica;

import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.LogHasher;
import io.kestrel.archive.TailHash;
import io.kestrel.consensus.EpochTable;
import io.kestrel.server.runtime.TimedWorker;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that keeps the {@link CommitRecord} close behind the log, with the hashes of what is committed. It has no other work, so that none can delay this. */
public final class CommitRecorder extends TimedWorker {
    private static final Logger LOG = LoggerFactory.getLogger(CommitRecorder.class);
    private static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    /** On a slow disk the gap grows with the time that a write takes, so that the log keeps three quarters of the disk. */
    private static final int GAP_PER_WRITE_TIME = 3;

    private static final long NOT_WRITING = Long.MIN_VALUE;

    private final NodeStorage storage;
    private final DiskWriter writer;
    private final LogHasher hasher;

    private long startedNs = NOT_WRITING;
    private long lastWriteNs;
    /** The log is hashed at every look, before it leaves memory, but on a slow or failing disk the record waits until this time. */
    private long writeDueNs = Long.MIN_VALUE;

    private boolean isFailing;

    public CommitRecorder(NanoClock clock, Network network, NodeStorage storage, DiskWriter writer) {
        super("disk-commit-record", clock, network);
        this.storage = storage;
        this.writer = writer;
        this.hasher = new LogHasher(storage.segments, storage.terms);
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        if (startedNs != NOT_WRITING) {
            // The quicker of two, so that one stall does not hold the record back.
            long writeNs = Math.min(lastWriteNs, nowNs - startedNs);
            lastWriteNs = nowNs - startedNs;
            dueNs = nowNs + GAP_NS;
            writeDueNs = nowNs + Math.clamp(GAP_PER_WRITE_TIME * writeNs, GAP_NS, RETRY_NS);
            startedNs = NOT_WRITING;
        }
        if (nowNs < dueNs) {
            return 0;
        }
        dueNs = nowNs + GAP_NS;
        try {
            if (advance(nowNs >= writeDueNs)) {
                isFailing = false;
                startedNs = nowNs;
                return 1;
            }
        } catch (UncheckedIOException e) {
            if (!isFailing) {
                LOG.warn(
                        "Cannot bring the file {} up to date, and will go on trying: {}",
                        CommitRecord.FILE,
                        e.getMessage());
            }
            isFailing = true;
            writeDueNs = nowNs + RETRY_NS;
        }
        return 0;
    }

    /**
     * The order of the reads matters. The known commit is cleared before a history changes or the log is set aside, and it
     * passes a truncation's point only after the writer has carried that out.
     */
    private boolean advance(boolean mayWrite) {
        CommitRecord record = storage.segments.commitRecord();
        synchronized (record) {
            long history = storage.history().id();
            long commit = storage.knownCommit();
            long position = Math.min(commit, writer.durable());
            EpochTable epochs = storage.replicatedState.epochs().table();
            TailHash tail = hasher.advance(history, Math.min(position, storage.clearance.confirmedEnd()));
            return mayWrite
                    && position > Math.max(epochs.start(), storage.segments.oldest())
                    && record.advance(history, epochs.at(position - 1), position, tail);
        }
    }
}
