package io.kestrel.client;

import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.StreamId;
import io.kestrel.log.Topic;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Open;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A {@link Kestrel}'s publishing half in the simulated world, where a caller cannot block, but can see that it is held. */
public final class PlainClient {
    /** One thread's calls to a gateway. */
    public final class Caller {
        public final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

        private final GatewayState gatewayState;
        private CompletableFuture<Void> hold;

        private Caller(GatewayState gatewayState) {
            this.gatewayState = gatewayState;
        }

        public Caller anotherThread() {
            return new Caller(gatewayState);
        }

        public boolean isHeld() {
            return hold != null && !hold.isDone();
        }

        public boolean hasOpened() {
            return gatewayState.hasOpened();
        }

        public Optional<Failure> endedBy() {
            return gatewayWorker.endOf(gatewayState);
        }

        public boolean mayFence() {
            return gatewayState.mayFence();
        }

        public Holder holder() {
            return gatewayWorker.holderOf(gatewayState);
        }

        public int resumeCode() {
            return holder().resumeCode();
        }

        public long lastSequenced() {
            return gatewayState.lastSequenced();
        }

        public void requestTime(long timeNs) {
            gatewayWorker.requestTime(gatewayState, timeNs);
        }

        public void publish(byte[] bytes) {
            publish(Outcome.NO_SEQ, bytes);
        }

        public void publish(long seq, byte[] bytes) {
            PendingMessage pendingMessage = gatewayWorker.post(gatewayState, seq, Topic.NONE, bytes);
            hold = pendingMessage.hold;
            outcomes.add(pendingMessage.outcome);
        }

        public long count(Class<? extends Outcome> kind) {
            return outcomes.stream()
                    .filter(outcome -> kind.isInstance(outcome.getNow(null)))
                    .count();
        }
    }

    private final Host host;
    private final GatewayWorker gatewayWorker;

    public PlainClient(Program program, Cluster cluster, Key key, long timeoutNs) {
        this(program, program.host(), cluster, key, new Kestrel.Options(Via.UDP, Duration.ofNanos(timeoutNs)));
    }

    public PlainClient(Program program, Host host, Cluster cluster, Key key, Kestrel.Options options) {
        this.host = host;
        gatewayWorker = new GatewayWorker(host, cluster, key, options, new HashSet<>());
        program.run(gatewayWorker);
    }

    public Caller gateway(int client) {
        return open(client, false, 0);
    }

    public Caller gateway(int client, long firstSeq) {
        return open(client, false, firstSeq);
    }

    /** From the holder that the gateway has at present. */
    public Caller resume(Caller earlier) {
        return resume(earlier.holder());
    }

    /** As {@link Kestrel#resume}. */
    public Caller resume(Holder holder) {
        return open(holder, FenceRequest.resuming(holder, 0, host.clock().nanoTime(), Open.Resumer.SUCCESSOR));
    }

    /** As {@link Connection#resumeFor}. */
    public Caller resumeFor(Holder holder, int nonce) {
        FenceRequest request =
                FenceRequest.ofSameProgram(holder, nonce, host.clock().nanoTime());
        return new Caller(gatewayWorker.open(holder.client(), holder.kind() == HolderQuery.Kind.TWINS, request));
    }

    /** As {@link Kestrel#takeOver}. */
    public Caller takeOver(Holder holder) {
        return open(holder, FenceRequest.takingOver(holder, 0));
    }

    /** As {@link Kestrel#takeOver}, or as {@link Kestrel#resume}. */
    public Caller replace(Caller holder, int generation, boolean resumes) {
        Holder own = holder.holder();
        Holder named = new Holder(
                own.client(),
                own.kind(),
                own.history(),
                generation,
                own.resumeCode(),
                0,
                host.clock().nanoTime(),
                own.predatesRaise());
        return resumes ? resume(named) : open(named, FenceRequest.takingOver(named, 0));
    }

    public Caller twin(int client) {
        return open(client, true, 0);
    }

    public void close() {
        gatewayWorker.end(Failure.CLOSED.reason());
    }

    private Caller open(Holder holder, FenceRequest fenceRequest) {
        return new Caller(gatewayWorker.open(holder.client(), false, fenceRequest));
    }

    private Caller open(int client, boolean twin, long firstSeq) {
        return new Caller(
                gatewayWorker.open(client, twin, new FenceRequest(host.clock().nanoTime(), firstSeq)));
    }

    /** As {@link Kestrel#subscribe}. It must be read with no patience. */
    public static Subscription subscribe(Host host, Cluster cluster, Key key, From from) {
        return subscribe(host, cluster, key, from, Filter.ALL);
    }

    public static Subscription subscribe(Host host, Cluster cluster, Key key, From from, Filter filter) {
        return new Subscription(host, cluster, key, from, StreamId.UNKNOWN, filter, Kestrel.Options.DEFAULTS);
    }

    /** What {@link Subscription#lastNumber} and {@link Kestrel#messageCount} rest on. */
    public static long lastNumberOf(Subscriber subscriber) {
        return subscriber.lastNumber();
    }
}
