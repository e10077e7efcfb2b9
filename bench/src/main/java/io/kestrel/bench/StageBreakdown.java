package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.log.trace.Route;
import io.kestrel.log.trace.TraceStage;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * Follows each sampled message from its due time to its acknowledgment, by joining the gateway's times with the nodes' traces. All
 * are on one host, and so share a clock. The leader's stage {@code commit} is split up along the <i>deciding</i> node, whose sync
 * completed the majority, so a message's stages add up to its latency.
 */
final class StageBreakdown {
    private static final int COMMIT = Route.REQUEST.stages().indexOf(TraceStage.COMMIT);
    private static final List<String> STAGES = stageNames();

    private final List<NodeTrace> nodes;
    private final int sampled;
    /** For each message, when it was due and when each stage ended; the quickest message first. */
    private final List<long[]> journeys;

    StageBreakdown(List<SampledMessages.Message> messages, List<NodeTrace> nodes) {
        this.nodes = nodes;
        this.sampled = messages.size();
        this.journeys = messages.stream()
                .flatMap(message -> follow(message).stream())
                .sorted(Comparator.comparingLong(timesNs -> last(timesNs) - timesNs[0]))
                .toList();
    }

    void writeTo(ObjectNode json) {
        json.putObject("stage_samples").put("taken", sampled).put("followed", journeys.size());
        ObjectNode stages = json.putObject("stages_us");
        for (int stage = 0; stage < STAGES.size() && !journeys.isEmpty(); stage++) {
            Histogram times = Latencies.fine();
            lengthsNs(journeys, stage).forEach(timeNs -> times.recordValue(Math.min(timeNs, Latencies.MAX_NS)));
            stages.putObject(STAGES.get(stage))
                    .put("p50", Scorecard.microseconds(times, 50))
                    .put("p99", Scorecard.microseconds(times, 99))
                    .put("in_p50", meanUs(stage, 0.45, 0.55))
                    .put("in_p99", meanUs(stage, 0.985, 0.995));
        }
    }

    /** The stage's mean among the messages whose whole latency lies between those quantiles. Unlike percentiles, such means add up. */
    private BigDecimal meanUs(int stage, double from, double to) {
        List<long[]> band = journeys.subList((int) (from * journeys.size()), (int) Math.ceil(to * journeys.size()));
        return Scorecard.rounded(lengthsNs(band, stage).average().orElseThrow() / 1e3, 1);
    }

    /** Empty if a node's times are missing, as when one leader sequenced the message and another answered it. */
    private Optional<long[]> follow(SampledMessages.Message message) {
        return nodes.stream()
                .flatMap(node -> node.timesNs(Route.REQUEST, message.mark()).stream())
                .findFirst()
                .flatMap(leaderNs ->
                        decidingDisk(message.mark(), leaderNs[COMMIT]).map(diskNs -> join(message, leaderNs, diskNs)));
    }

    /** A sample from before the message was sequenced is of other bytes, which a new leader has since replaced. */
    private Optional<long[]> decidingDisk(long mark, long sequencedNs) {
        return nodes.stream()
                .flatMap(node -> node.timesNs(Route.DISK, mark).stream())
                .filter(timesNs -> timesNs[0] >= sequencedNs)
                .sorted(Comparator.comparingLong(StageBreakdown::last))
                .skip(nodes.size() / 2)
                .findFirst();
    }

    private static long[] join(SampledMessages.Message message, long[] leaderNs, long[] diskNs) {
        LongStream.Builder all = LongStream.builder().add(message.dueNs()).add(message.offeredNs());
        Arrays.stream(leaderNs, 0, COMMIT + 1).forEach(all);
        Arrays.stream(diskNs).forEach(all);
        Arrays.stream(leaderNs, COMMIT + 1, leaderNs.length).forEach(all);
        long[] timesNs = all.add(message.answeredNs()).build().toArray();
        // A lane dates a request by the start of its cycle, and an answer by the end, so either may overlap the
        // gateway's times.
        for (int i = 1; i < timesNs.length; i++) {
            timesNs[i] = Math.min(Math.max(timesNs[i], timesNs[i - 1]), message.answeredNs());
        }
        return timesNs;
    }

    private static List<String> stageNames() {
        List<String> names = new ArrayList<>(List.of("offer", "inbound"));
        for (TraceStage stage : Route.REQUEST.stages()) {
            if (stage == TraceStage.COMMIT) {
                names.add("replicate");
                Route.DISK.stages().forEach(ofDisk -> names.add(ofDisk.label()));
                names.add("report");
            } else {
                names.add(stage.label());
            }
        }
        names.add("outbound");
        return List.copyOf(names);
    }

    private static LongStream lengthsNs(List<long[]> journeys, int stage) {
        return journeys.stream().mapToLong(timesNs -> timesNs[stage + 1] - timesNs[stage]);
    }

    private static long last(long[] timesNs) {
        return timesNs[timesNs.length - 1];
    }
}
