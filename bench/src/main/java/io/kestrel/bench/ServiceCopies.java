package io.kestrel.bench;

import io.kestrel.service.ServiceCopy;
import io.kestrel.transport.os.WorkerThread;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;

/** A run's copies of the {@link EchoService}, each on a thread of its own, and the reader of their results. */
final class ServiceCopies implements AutoCloseable {
    private record Running(ServiceCopy copy, WorkerThread thread) implements AutoCloseable {
        @Override
        public void close() {
            CloseHelper.closeAll(thread, copy);
        }
    }

    private final Rig rig;
    private final ServiceCopy.Setup setup;
    private final List<Running> all = new CopyOnWriteArrayList<>();
    private final Queue<Running> publishing = new ConcurrentLinkedQueue<>();
    private final ResultReader reader;
    private final WorkerThread readerThread;

    /** The snapshots go into that folder. */
    ServiceCopies(Rig rig, Path snapshots) {
        this.rig = rig;
        Plan plan = rig.plan();
        ServiceCopy.Access access = new ServiceCopy.Access(rig.host(), rig.cluster(), rig.key());
        this.setup = new ServiceCopy.Setup(
                access, access, plan.load().firstClient() + plan.load().clients(), 0, snapshots);
        for (int i = 0; i < plan.services().copies(); i++) {
            startPublisher();
        }
        if (plan.services().snapshotGap() != null) {
            ServiceCopy saver = newCopy();
            saver.snapshotEvery(plan.services().snapshotGap());
            all.add(new Running(saver, rig.start(saver)));
        }
        this.reader = new ResultReader(rig, setup.client());
        this.readerThread = rig.start(reader);
    }

    /** From the newest snapshot, if there is one. */
    void startPublisher() {
        ServiceCopy copy = newCopy();
        copy.promote();
        Running running = new Running(copy, rig.start(copy));
        all.add(running);
        publishing.add(running);
    }

    /** Stops the oldest publishing copy's thread. The copy closes nothing, as if its process had died. */
    void killPublisher() {
        publishing.remove().thread.close();
    }

    long results() {
        return reader.results();
    }

    /** Stops the reader, and returns the time from each order's being due to its result. */
    Latencies finish(long orders) {
        readerThread.close();
        if (results() < orders) {
            rig.mishaps().add((orders - results()) + " orders have no result");
        }
        return reader.latencies;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(readerThread, reader);
        CloseHelper.closeAll(all);
    }

    private ServiceCopy newCopy() {
        return new ServiceCopy(setup, new EchoService(), rig.mishaps()::add);
    }
}
