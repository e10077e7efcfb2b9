package io.kestrel.client;

import io.kestrel.sim.world.Program;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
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

        private final Dispatch dispatch;
        private CompletableFuture<Void> hold;

        private Caller(Dispatch dispatch) {
            this.dispatch = dispatch;
        }

        public Caller anotherThread() {
            return new Caller(dispatch);
        }

        public boolean isHeld() {
            return hold != null && !hold.isDone();
        }

        public boolean hasOpened() {
            return dispatch.hasOpened();
        }

        public Optional<Failure> endedBy() {
            return dispatcher.endOf(dispatch);
        }

        public boolean mayFence() {
            return dispatch.mayFence();
        }

        public long lastSequenced() {
            return dispatch.lastSequenced();
        }

        public void publish(byte[] bytes) {
            publish(Outcome.NO_SEQ, bytes);
        }

        public void publish(long seq, byte[] bytes) {
            Parcel parcel = dispatcher.post(dispatch, seq, bytes);
            hold = parcel.hold;
            outcomes.add(parcel.outcome);
        }

        public long count(Class<? extends Outcome> kind) {
            return outcomes.stream()
                    .filter(outcome -> kind.isInstance(outcome.getNow(null)))
                    .count();
        }
    }

    private final Host host;
    private final Dispatcher dispatcher;

    public PlainClient(Program program, Cluster cluster, Key key, long timeoutNs) {
        this(program, program.host(), cluster, key, new Kestrel.Options(Via.UDP, Duration.ofNanos(timeoutNs)));
    }

    public PlainClient(Program program, Host host, Cluster cluster, Key key, Kestrel.Options options) {
        this.host = host;
        dispatcher = new Dispatcher(host, cluster, key, options, new HashSet<>());
        program.run(dispatcher);
    }

    public Caller gateway(int client) {
        return open(client, false, 0, Opening.ANEW);
    }

    public Caller gateway(int client, long firstSeq) {
        return open(client, false, firstSeq, Opening.ANEW);
    }

    public Caller resume(Caller earlier) {
        return open(earlier.dispatch.client, false, 0, earlier.dispatch.resumeCode());
    }

    /** As {@link Kestrel#takeOver}, or as {@link Kestrel#resume(Holder, long)}. */
    public Caller replace(Caller holder, int generation, boolean resumes) {
        int code = resumes ? holder.dispatch.resumeCode() : Opening.ANEW;
        Opening opening = new Opening(host.clock().nanoTime(), 0, code);
        opening.onlyGeneration = generation;
        return new Caller(dispatcher.open(holder.dispatch.client, false, opening));
    }

    public Caller twin(int client) {
        return open(client, true, 0, Opening.ANEW);
    }

    private Caller open(int client, boolean twin, long firstSeq, int resumeCode) {
        return new Caller(dispatcher.open(client, twin, new Opening(host.clock().nanoTime(), firstSeq, resumeCode)));
    }
}
