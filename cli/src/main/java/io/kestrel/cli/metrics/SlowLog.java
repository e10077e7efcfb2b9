package io.kestrel.cli.metrics;

import io.kestrel.log.trace.CommitWaits;
import io.kestrel.log.trace.Route;
import io.kestrel.log.trace.Sample;
import io.kestrel.log.trace.TraceStage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Logs a slow commit or a slow write in one line, which names the longest stage and the node that it waited for. */
final class SlowLog implements Consumer<Sample> {
    private static final long SLOW_NS = TimeUnit.MILLISECONDS.toNanos(50);
    /** The least time between two lines about one route. */
    private static final long LINE_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    private final int node;
    private final CommitWaits waits;
    private final Consumer<String> log;
    /** By route. */
    private final long[] lineDueNs = new long[Route.values().length];

    SlowLog(int node, CommitWaits waits, Consumer<String> log) {
        this.node = node;
        this.waits = waits;
        this.log = log;
        Arrays.fill(lineDueNs, Long.MIN_VALUE);
    }

    @Override
    public void accept(Sample sample) {
        long endNs = sample.timesNs[0] + sample.totalNs();
        if (sample.totalNs() >= SLOW_NS && endNs >= lineDueNs[sample.route.ordinal()]) {
            lineDueNs[sample.route.ordinal()] = endNs + LINE_GAP_NS;
            log.accept(describe(sample));
        }
    }

    private String describe(Sample sample) {
        int longest = IntStream.range(0, sample.timesNs.length - 1)
                .boxed()
                .max(Comparator.comparingLong(sample::stageNs))
                .orElseThrow();
        TraceStage stage = sample.route.stages().get(longest);
        return "Slow %s: %d ms, of which %d ms in the stage '%s', waiting for %s"
                .formatted(
                        sample.route == Route.REQUEST ? "commit" : "write",
                        TimeUnit.NANOSECONDS.toMillis(sample.totalNs()),
                        TimeUnit.NANOSECONDS.toMillis(sample.stageNs(longest)),
                        stage.label(),
                        cause(stage, sample.end, sample.timesNs[longest], sample.timesNs[longest + 1]));
    }

    private String cause(TraceStage stage, long position, long fromNs, long toNs) {
        return switch (stage) {
            case QUEUE ->
                isCoreStalled(fromNs, toNs)
                        ? stalledCore()
                        : "the sequencer of node " + node + "; kestrel_bottleneck says what limits it";
            case COMMIT ->
                isCoreStalled(fromNs, toNs)
                        ? stalledCore()
                        : awaitedNodes(position, fromNs) + " to receive and sync it";
            case RELEASE, ANSWER -> "a lane's thread on node " + node;
            case WRITE_WAIT, WRITE, SYNC -> "the disk of node " + node + ", or the thread that writes to it";
        };
    }

    private boolean isCoreStalled(long fromNs, long toNs) {
        return waits.stalledNs(fromNs, toNs) > (toNs - fromNs) / 2;
    }

    private String stalledCore() {
        return "the core thread of node " + node + ", which was held up";
    }

    private String awaitedNodes(long position, long fromNs) {
        long nodes = waits.awaitedNodes(position, fromNs);
        return nodes == 0
                ? "a majority"
                : BitSet.valueOf(new long[] {nodes}).stream()
                        .mapToObj(id -> "node " + id)
                        .collect(Collectors.joining(" or "));
    }
}
