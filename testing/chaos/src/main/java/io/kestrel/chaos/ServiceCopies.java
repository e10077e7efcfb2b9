package io.kestrel.chaos;

import io.kestrel.chaos.clients.GatewayRecord;
import io.kestrel.chaos.clients.ServiceAudit;
import io.kestrel.chaos.clients.Venue;
import io.kestrel.harness.Program;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two copies of a service as processes, which share a folder of snapshots. Each has a gateway beside it. During each episode they suffer a fault of their own. */
final class ServiceCopies implements AutoCloseable {
    private static final int MAX_DELAY_MS = 600;

    private final Rig rig;
    private final Trial trial;
    private final SplittableRandom random;
    private final ServiceAudit audit;
    private final Program[] copies = new Program[2];
    private final Map<String, Long> counts = new TreeMap<>();

    ServiceCopies(Rig rig, Trial trial, long seed) {
        this.rig = rig;
        this.trial = trial;
        this.random = new SplittableRandom(seed);
        this.audit = new ServiceAudit(trial.venue);
        restore();
    }

    /** Runs an episode, and strikes the copies soon after its start. A killed copy restarts at once, into whatever the episode has done. */
    void strikeDuring(Runnable episode) {
        CompletableFuture<String> strike =
                CompletableFuture.supplyAsync(this::strike, Thread.ofPlatform().daemon()::start);
        try {
            episode.run();
        } finally {
            String fault = "service: " + strike.join();
            trial.note("  " + fault);
            counts.merge(fault, 1L, Long::sum);
        }
    }

    /** Waits for the outputs of all that was committed before the call, and only then wakes a paused copy, which finds itself behind. */
    void demandOutputs(String circumstances) {
        long commit = trial.leader().commit();
        if (!Venue.await(Trial.PATIENCE_NS, () -> audit.answeredPosition() >= commit)) {
            throw trial.stuck(
                    5, "the service has not answered position " + audit.answeredPosition() + " " + circumstances);
        }
        restore();
    }

    /** Call this once the publishers have stopped. The last timers must then fire on a quiet stream. */
    void finish() {
        long commit = trial.leader().commit();
        if (!Venue.await(Trial.PATIENCE_NS, () -> audit.settledPosition() >= commit)) {
            throw trial.stuck(5, "the service still owes an output or a timer at the end");
        }
        List<ServiceAudit.Due> due = audit.due();
        IntStream.range(0, copies.length).forEach(copy -> checkGateway(copy, due));
        Stream.of(copies).forEach(copy -> copy.kill().awaitEnd());
    }

    /** What was done and checked. Ask after {@link #close}. */
    Map<String, Long> counts() {
        Map<String, Long> all = new TreeMap<>(counts);
        all.putAll(audit.counts());
        return all;
    }

    @Override
    public void close() {
        Stream.of(copies).forEach(copy -> copy.kill().awaitEnd());
        audit.close();
    }

    /** In all its lives together, a gateway must have taken each output once and in order. */
    private void checkGateway(int copy, List<ServiceAudit.Due> due) {
        GatewayRecord record = new GatewayRecord(recordOf(copy));
        if (!Venue.await(Trial.PATIENCE_NS, () -> record.lines().size() >= due.size())) {
            throw trial.stuck(5, "the gateway beside copy " + copy + " lacks outputs at the end");
        }
        List<GatewayRecord.Line> lines = record.lines();
        for (int i = 0; i < due.size(); i++) {
            GatewayRecord.Line line = lines.get(i);
            if (line.number() != i + 1 || !due.get(i).equals(new ServiceAudit.Due(line.topic(), line.digest()))) {
                throw trial.stuck(3, "the gateway beside copy " + copy + " took " + line + " as output " + (i + 1));
            }
            counts.merge("service: outputs taken " + (line.wasEarly() ? "early" : "from the log"), 1L, Long::sum);
        }
    }

    private Path recordOf(int copy) {
        return rig.folder.resolve("service-" + copy + ".taken");
    }

    private String strike() {
        Venue.sleep(random.nextInt(MAX_DELAY_MS));
        Program one = copies[random.nextInt(copies.length)];
        return switch (random.nextInt(3)) {
            case 0 -> {
                restart(List.of(one));
                yield "restart one copy";
            }
            case 1 -> {
                restart(List.of(copies));
                yield "restart both copies";
            }
            default -> {
                one.pause();
                yield "pause one copy";
            }
        };
    }

    private void restart(List<Program> victims) {
        victims.forEach(Program::kill);
        victims.forEach(Program::awaitEnd);
        restore();
    }

    private void restore() {
        for (int i = 0; i < copies.length; i++) {
            if (copies[i] == null || !copies[i].isAlive()) {
                copies[i] = rig.launch(
                        "service-" + i,
                        "chaos",
                        "--service-copy",
                        rig.folder.resolve("snapshots"),
                        "--dir",
                        recordOf(i));
            }
            copies[i].resume();
        }
    }
}
