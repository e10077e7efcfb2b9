package io.kestrel.cli.metrics;

import io.kestrel.log.Counters;
import io.kestrel.log.trace.Sample;
import io.kestrel.log.trace.Traces;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background thread that takes a node's finished samples to its histograms, its log and its trace file. */
public final class StageCollector implements Agent, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StageCollector.class);
    private static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    public final StageHistograms histograms;
    private final Traces traces;
    private final Consumer<Sample> consumer;
    private final TraceFile file;
    private final AgentRunner runner;

    public StageCollector(int node, Counters counters, TraceFile file) {
        this.traces = counters.traces();
        this.histograms = new StageHistograms(counters);
        this.file = file;
        this.consumer = histograms
                .andThen(new SlowLog(node, traces.commitWaits(), LOG::warn))
                .andThen(file);
        this.runner = new AgentRunner(
                new SleepingIdleStrategy(GAP_NS),
                failure -> LOG.warn("Cannot collect the stages' times", failure),
                null,
                this);
        AgentRunner.startOnThread(runner, Thread.ofPlatform().daemon().factory());
    }

    /** Returns 0, so that the thread always sleeps between rounds. */
    @Override
    public int doWork() {
        traces.requests().collect(consumer);
        traces.disk().collect(consumer);
        file.flush();
        histograms.publishPercentiles(System.nanoTime());
        return 0;
    }

    @Override
    public String roleName() {
        return "stage-collector";
    }

    @Override
    public void close() {
        runner.close();
    }
}
