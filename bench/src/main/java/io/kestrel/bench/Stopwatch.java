package io.kestrel.bench;

import org.agrona.DirectBuffer;

/** Times a sample of one row's deliveries, from when their messages were due. For any thread, as a group may use more than one. */
final class Stopwatch {
    final Latencies latencies;
    final WorstWaits worstWaits;
    private final Payloads payloads;
    private final Board board;

    Stopwatch(Briefing briefing, Board board) {
        this.latencies = new Latencies(briefing.period());
        this.worstWaits = new WorstWaits(briefing.period());
        this.payloads = briefing.payloads();
        this.board = board;
    }

    synchronized void record(DirectBuffer buffer, int offset, int client, long seq) {
        long dueNs = payloads.dueNs(buffer, offset, client, seq);
        long nowNs = board.nowNs();
        latencies.record(dueNs, nowNs);
        worstWaits.record(dueNs, nowNs);
    }
}
