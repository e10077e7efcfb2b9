package io.kestrel.bench;

import static io.kestrel.bench.Scorecard.microseconds;
import static io.kestrel.bench.Scorecard.rounded;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** What a run with publishers found: its scorecard, and the measurements from which its charts are drawn. */
public final class Result {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    final Tally tally;
    final Latencies deliveries;
    final List<Saboteur.Strike> strikes;
    private final Scorecard scorecard = new Scorecard();
    private final ObjectNode json = scorecard.json();

    Result(
            Rig rig,
            Tally tally,
            Publishers publishers,
            Subscribers subscribers,
            List<Saboteur.Strike> strikes,
            Meters meters,
            StageBreakdown stages,
            ResultReader.Figures results) {
        this.tally = tally;
        this.deliveries = subscribers.latencies();
        this.strikes = strikes;
        int complete = subscribers.complete(publishers.ledgers(), subscribers.audits());
        long durationNs = rig.traffic().durationNs();
        Histogram acks = tally.latencies.measured();
        json.put("offered_per_s", Math.round(acks.getTotalCount() * 1e9 / durationNs));
        json.put("sequenced_per_s", sequencedPerSecond(tally, durationNs));
        json.put("unacknowledged", tally.unacknowledged());
        json.put("violations", rig.violations().count());
        putPercentiles(json.putObject("ack_us"), acks);
        putPercentiles(json.putObject("delivery_us"), deliveries.measured());
        if (results != null) {
            putResults("early_result_us", results.taken());
            json.put("early_share", rounded(results.earlyShare(), 4));
            putResults("result_us", results.logged());
        }
        json.put("longest_gap_ms", rounded(tally.silences.longestNs() / 1e6, 2));
        putFaults(subscribers);
        subscribers.writeTo(json, strikes);
        json.put("subscribers_complete", complete);
        json.put("offered", acks.getTotalCount()).put("sequenced", tally.sequenced);
        putPercentiles(json.putObject("offer_us"), tally.offerDelays());
        putPercentiles(json.putObject("generator_late_us"), tally.lateness);
        stages.writeTo(json);
        json.put("refused", tally.refused).put("unknown", tally.unknown);
        publishers
                .runawayTally()
                .ifPresent(runaway -> json.put("runaway_per_s", sequencedPerSecond(runaway, durationNs)));
        if (rig.plan().load().usesRelays()) {
            json.put("relayed_share", rounded(publishers.relayedShare(), 4));
        }
        putWorkload(rig.plan());
        meters.writeTo(json);
        ArrayNode byGateway = json.putArray("by_gateway");
        tally.gateways.stream()
                .sorted(Comparator.comparingInt(each -> each.gateway))
                .forEachOrdered(each -> each.writeTo(byGateway.addObject()));
        scorecard.conclude(rig, tally.unacknowledged(), complete);
        json.put("sketch", sketch().line());
    }

    public Scorecard scorecard() {
        return scorecard;
    }

    /** A page that needs no other file. */
    public String html() {
        return new HtmlReport(this).page();
    }

    public Sketch sketch() {
        return Sketch.of(this);
    }

    /** A backlog that took until after the end lowers the rate. */
    private static long sequencedPerSecond(Tally of, long durationNs) {
        return Math.round(of.sequenced * 1e9 / Math.max(durationNs, of.lastSequencedNs));
    }

    private static void putPercentiles(ObjectNode to, Histogram histogram) {
        to.put("p50", microseconds(histogram, 50)).put("p99", microseconds(histogram, 99));
        to.put("p999", microseconds(histogram, 99.9)).put("max", microseconds(histogram, 100));
    }

    private void putResults(String name, Latencies results) {
        ObjectNode figures = json.putObject(name);
        putPercentiles(figures, results.measured());
        if (!strikes.isEmpty()) {
            figures.put("p99_before_fault", microseconds(results.beforeFault(), 99))
                    .put("p99_after_fault", microseconds(results.afterFault(), 99));
        }
    }

    private void putFaults(Subscribers subscribers) {
        json.put(
                "recovered_ms",
                rounded(strikes.stream().mapToDouble(this::recoveredMs).max().orElse(Double.NaN), 0));
        json.putObject("around_fault_p99_us")
                .put("before", strikes.isEmpty() ? null : microseconds(tally.latencies.beforeFault(), 99))
                .put("after", strikes.isEmpty() ? null : microseconds(tally.latencies.afterFault(), 99));
        ArrayNode list = json.putArray("faults");
        for (Saboteur.Strike strike : strikes) {
            ObjectNode entry = list.addObject().put("fault", strike.fault().toString());
            long gapNs = tally.silences.longestNs(strike.atNs(), strike.atNs() + SECOND_NS);
            entry.put("at_ms", rounded(strike.atNs() / 1e6, 1))
                    .put("gap_ms", rounded(gapNs / 1e6, 2))
                    .put("worst_wait_ms", rounded(tally.worstWaits.aroundNs(strike.atNs()) / 1e6, 2))
                    .put("worst_delivery_ms", rounded(subscribers.worstWaitAroundNs(strike.atNs()) / 1e6, 2))
                    .put("recovered_ms", rounded(recoveredMs(strike), 0));
            if (strike.node() >= 0) {
                entry.put("node", strike.node());
            }
            long atNs = strike.fault().atNs();
            entry.putObject("p99_us")
                    .put("before", microseconds(tally.latencies.between(atNs - SECOND_NS, atNs), 99))
                    .put("after", microseconds(tally.latencies.between(atNs, atNs + SECOND_NS), 99));
            strike.sequel().writeTo(entry, tally.latencies);
        }
    }

    private double recoveredMs(Saboteur.Strike strike) {
        OptionalLong recoveredNs = tally.latencies.recoveredNs(strike.atNs());
        return recoveredNs.isPresent() ? recoveredNs.getAsLong() / 1e6 : Double.NaN;
    }

    private void putWorkload(Plan plan) {
        Traffic traffic = plan.load().traffic();
        json.put("seconds", rounded(traffic.durationNs() / 1e9, 3));
        json.put("warmup_seconds", rounded(traffic.warmupNs() / 1e9, 3));
        json.put("bytes", traffic.meanBytes()).put("gateways", traffic.gateways());
        json.put("sockets", Math.min(traffic.gateways(), plan.load().sockets()));
    }
}
