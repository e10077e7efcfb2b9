package io.kestrel.bench;

import io.kestrel.log.From;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputView;
import io.kestrel.service.ServiceCopy;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Reads the {@link EchoService}'s results as a gateway beside a copy does, and checks that each order has exactly its own. An order is timed twice from
 * when it was due: until its last result has reached the loader that sent it, and until this thread has seen that result in the log.
 */
final class ResultReader implements Worker, OutputReader.Handler, AutoCloseable {
    /** @param earlyShare of the results that came from the copy before the log had them */
    record Figures(Latencies taken, Latencies logged, double earlyShare) {}

    final OutputReader outputs;

    private final Rig rig;
    private final int firstClient;
    private final int resultsEach;
    private final long[] counts;
    private final AtomicReferenceArray<ResultInbox> inboxOfGateway;
    private final Latencies logged;
    private final AtomicLong loggedOrders = new AtomicLong();

    private volatile ResultInbox[] inboxes = {};
    private long results;
    private long earlyResults;
    private long untimed;
    /** The clock is read once for all that one poll of the log brings. */
    private long loggedNs;

    private boolean isLoggedTimeKnown;

    ResultReader(Rig rig, ServiceCopy.Setup service) {
        this.rig = rig;
        this.firstClient = rig.plan().load().firstClient();
        this.resultsEach = rig.plan().services().resultsEach();
        this.logged = new Latencies(rig.plan());
        this.counts = new long[rig.plan().load().clients()];
        this.inboxOfGateway = new AtomicReferenceArray<>(counts.length);
        this.outputs = new OutputReader(service, From.position(0));
    }

    /** For the thread that makes the loaders, before any order is sent. */
    ResultInbox newInbox(Network loader) {
        ResultInbox[] more = Arrays.copyOf(inboxes, inboxes.length + 1);
        more[more.length - 1] = new ResultInbox(rig, loader);
        inboxes = more;
        return more[more.length - 1];
    }

    void route(int gateway, ResultInbox inbox) {
        inboxOfGateway.set(gateway, inbox);
    }

    /** Any thread: how many orders have all their results in the log. */
    long loggedOrders() {
        return loggedOrders.get();
    }

    /** After this thread and the loaders' have ended. What they left is timed now. */
    Figures figures() {
        if (untimed > 0) {
            rig.mishaps().add(untimed + " results could not be timed, as their loader had stopped");
        }
        Latencies taken = new Latencies(rig.plan());
        for (ResultInbox inbox : inboxes) {
            int polled;
            do {
                polled = inbox.poll();
            } while (polled > 0);
            taken.add(inbox.latencies);
        }
        return new Figures(taken, logged, (double) earlyResults / Math.max(1, results));
    }

    @Override
    public void onOutput(OutputView result) {
        int gateway = (int) result.topic() - firstClient;
        long seq = result.buffer().getLong(result.offset() + EchoService.SEQ);
        long count = (seq - 1) * resultsEach + result.buffer().getInt(result.offset() + EchoService.INDEX) + 1;
        if (count != counts[gateway] + 1) {
            rig.violations()
                    .add("client " + result.topic() + "'s result " + count + " follows its result " + counts[gateway]);
        }
        counts[gateway] = count;
        results++;
        if (result.isLast() && isTimed(result)) {
            untimed += inboxOfGateway.getAcquire(gateway).offer(dueNs(result)) ? 0 : 1;
        }
        if (result.isEarly()) {
            earlyResults++;
        } else {
            onLogged(result);
        }
    }

    @Override
    public void onLogged(OutputView result) {
        if (!result.isLast()) {
            return;
        }
        loggedOrders.setRelease(loggedOrders.getPlain() + 1);
        if (isTimed(result)) {
            if (!isLoggedTimeKnown) {
                isLoggedTimeKnown = true;
                loggedNs = rig.clock().nowNs();
            }
            logged.record(dueNs(result), loggedNs);
        }
    }

    /** The time until the log has a result is measured, so a long one needs no warning. */
    @Override
    public void onOverdue(long number) {}

    @Override
    public String name() {
        return "results";
    }

    @Override
    public Network network() {
        return outputs.network();
    }

    @Override
    public int doWork() {
        isLoggedTimeKnown = false;
        long before = results;
        int work = outputs.poll(this);
        if (results != before) {
            for (ResultInbox inbox : inboxes) {
                inbox.wakeLoader();
            }
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return outputs.patienceNs();
    }

    @Override
    public void close() {
        outputs.close();
    }

    private static boolean isTimed(OutputView result) {
        return Payloads.carriesDueTime(result.buffer().getInt(result.offset() + EchoService.LENGTH));
    }

    private long dueNs(OutputView result) {
        long seq = result.buffer().getLong(result.offset() + EchoService.SEQ);
        return rig.payloads()
                .dueNs(result.buffer(), result.offset() + EchoService.FIRST_WORD, (int) result.topic(), seq);
    }
}
