package io.kestrel.bench;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.CloseHelper;

/** Reads the {@link EchoService}'s results, checks that each order has exactly one, and times them from when their orders were due. */
final class ResultReader implements Worker, Subscriber.Handler, AutoCloseable {
    final Latencies latencies;

    private final Rig rig;
    private final Network network;
    private final Subscriber subscriber;
    private final long[] lastSeqs;
    private final AtomicLong results = new AtomicLong();

    ResultReader(Rig rig, int service) {
        this.rig = rig;
        this.latencies = new Latencies(rig.plan());
        this.lastSeqs = new long[rig.plan().load().clients()];
        this.network = rig.host().networks().get();
        Subscriber.Options options =
                new Subscriber.Options(rig.plan().audience().via(), List.of()).with(Filter.client(service));
        this.subscriber = new Subscriber(rig.host(), network, rig.cluster(), rig.key(), From.position(0), options);
    }

    /** Any thread. */
    long results() {
        return results.get();
    }

    @Override
    public void onMessage(Message result) {
        int client = (int) result.topic();
        long seq = result.buffer().getLong(result.offset() + EchoService.SEQ);
        int index = client - rig.plan().load().firstClient();
        if (seq != lastSeqs[index] + 1) {
            rig.violations()
                    .add("the result of client " + client + "'s order " + seq + " follows that of its order "
                            + lastSeqs[index]);
        }
        lastSeqs[index] = seq;
        results.setRelease(results.getPlain() + 1);
        if (Payloads.carriesDueTime(result.buffer().getInt(result.offset() + EchoService.LENGTH))) {
            latencies.record(
                    rig.payloads().dueNs(result.buffer(), result.offset() + EchoService.FIRST_WORD, client, seq),
                    rig.clock().nowNs());
        }
    }

    @Override
    public String name() {
        return "results";
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public int doWork() {
        return subscriber.poll(this);
    }

    @Override
    public long patienceNs() {
        return subscriber.patienceNs();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(subscriber, network);
    }
}
