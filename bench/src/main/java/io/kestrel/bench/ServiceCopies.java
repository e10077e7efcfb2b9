package io.kestrel.bench;

import io.kestrel.service.ServiceCopy;
import io.kestrel.transport.os.WorkerThread;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;

/** A run's copies of the {@link EchoService}, each on a thread of its own, and the reader of their results. One copy hands that its results early. */
final class ServiceCopies implements AutoCloseable {
    private record Running(ServiceCopy copy, WorkerThread thread) implements AutoCloseable {
        @Override
        public void close() {
            CloseHelper.closeAll(thread, copy);
        }
    }

    final ResultReader reader;

    private final Rig rig;
    private final ServiceCopy.Setup setup;
    private final List<Running> all = new CopyOnWriteArrayList<>();
    private final Queue<Running> publishing = new ConcurrentLinkedQueue<>();
    private final WorkerThread readerThread;
    /** The copy beside the gateways. Null after its death, until the next starts. */
    private volatile Running beside;

    /** The snapshots go into that folder. */
    ServiceCopies(Rig rig, Path snapshots) {
        this.rig = rig;
        Plan plan = rig.plan();
        ServiceCopy.Access access = new ServiceCopy.Access(rig.host(), rig.cluster(), rig.key());
        this.setup = new ServiceCopy.Setup(
                access, access, plan.load().firstClient() + plan.load().clients(), 0, snapshots);
        this.reader = new ResultReader(rig, setup);
        for (int i = 0; i < plan.services().copies(); i++) {
            startPublisher();
        }
        if (plan.services().snapshotGap() != null) {
            ServiceCopy saver = newCopy();
            saver.snapshotEvery(plan.services().snapshotGap());
            all.add(new Running(saver, rig.start(saver)));
        }
        this.readerThread = rig.start(reader);
    }

    /** From the newest snapshot, if there is one. */
    void startPublisher() {
        ServiceCopy copy = newCopy();
        copy.promote();
        if (beside == null) {
            copy.handOutputsTo(reader.outputs);
        }
        Running running = new Running(copy, rig.start(copy));
        beside = beside == null ? running : beside;
        all.add(running);
        publishing.add(running);
    }

    /** Stops the oldest publishing copy's thread. The copy closes nothing, as if its process had died, though its twin still sends what it was given. */
    void killPublisher() {
        Running victim = publishing.remove();
        victim.thread.close();
        beside = beside == victim ? null : beside;
    }

    /** Stops the reader. The loaders must have ended. */
    ResultReader.Figures finish(long orders) {
        readerThread.close();
        if (reader.loggedOrders() < orders) {
            rig.mishaps().add((orders - reader.loggedOrders()) + " orders have no result");
        }
        return reader.figures();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(all);
        CloseHelper.closeAll(readerThread, reader);
    }

    private ServiceCopy newCopy() {
        return new ServiceCopy(setup, new EchoService(rig.plan().services().resultsEach()), rig.mishaps()::add);
    }
}
