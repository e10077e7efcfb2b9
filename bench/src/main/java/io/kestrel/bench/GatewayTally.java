package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.HdrHistogram.AbstractHistogram;

/** What became of one gateway's measured messages. Its histogram is coarse, up to 6% too high, as there may be thousands. */
final class GatewayTally {
    final int gateway;
    private final AbstractHistogram latencies = Latencies.coarse();
    private long sequenced;

    GatewayTally(int gateway) {
        this.gateway = gateway;
    }

    void onSequenced(long dueNs) {
        sequenced += Tally.isMeasured(dueNs);
    }

    void recordLatency(long dueNs, long nowNs) {
        latencies.recordValueWithCount(Math.clamp(nowNs - dueNs, 0, Latencies.MAX_NS), Tally.isMeasured(dueNs));
    }

    void writeTo(ObjectNode json) {
        json.put("gateway", gateway).put("sequenced", sequenced).put("p99_us", Scorecard.microseconds(latencies, 99));
    }
}
