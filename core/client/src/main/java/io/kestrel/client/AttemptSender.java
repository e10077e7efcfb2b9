package io.kestrel.client;

import io.kestrel.client.publish.LivenessProber;
import io.kestrel.client.publish.NodeSession;
import io.kestrel.client.publish.UplinkLimit;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Request;
import java.util.concurrent.TimeUnit;

/**
 * Sends a connection's requests to the leader in numbered attempts, each of which starts at the oldest unanswered request. Answers are
 * matched to requests by their order alone, so none is believed until the leader has confirmed that the latest attempt has begun.
 */
final class AttemptSender {
    private static final long AGAIN_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final RequestTracker requests;
    private final KnownLeader leader;
    private final UplinkLimit uplink;
    private final LivenessProber prober = new LivenessProber();
    private long attempt;
    private long beginDueNs = Long.MAX_VALUE;
    private boolean begun;

    AttemptSender(RequestTracker requests, KnownLeader leader, long timeoutNs) {
        this.requests = requests;
        this.leader = leader;
        this.uplink = new UplinkLimit(timeoutNs);
    }

    void beginAgain(long atNs) {
        attempt++;
        begun = false;
        beginDueNs = atNs;
        requests.resendAll();
        uplink.restart();
    }

    /** Returns how many requests it wrote into the leader's pipe. */
    int send(long nowNs) {
        if (!requests.outbox.awaitsAnswer() && beginDueNs == Long.MAX_VALUE && leader.line != null && begun) {
            prober.waitFrom(nowNs);
        }
        if (leader.line == null || leader.line.pipe() != leader.pipe || leader.pipe == null) {
            return 0;
        }
        if (beginDueNs != Long.MAX_VALUE) {
            if (nowNs < beginDueNs) {
                return 0;
            }
            if (leader.pipe.writable() < Request.HEADER_BYTES) {
                beginDueNs = nowNs + AGAIN_NS;
                return 0;
            }
            long at = leader.pipe.written();
            Request.putHeader(leader.pipe.out(), at, Request.BEGIN, leader.epoch, attempt, Request.TAKES_LOOKING_UP, 0);
            leader.pipe.write(Request.HEADER_BYTES);
            beginDueNs = Long.MAX_VALUE;
            prober.waitFrom(nowNs);
        }
        int count = requests.sendInto(leader.pipe);
        int inPipeBytes = leader.pipe.out().capacity() - leader.pipe.writable();
        uplink.poll(leader.pipe.written() - inPipeBytes, inPipeBytes + requests.outbox.unsentBytes(), nowNs);
        requests.credit.limitTo(uplink.bytes());
        requests.relaxCut(uplink.roundTripNs());
        return count;
    }

    void onAnswer(Answer kind, int count, long value, long nowNs) {
        if (kind == Answer.CREDIT) {
            requests.credit.onGranted(value);
        } else if (kind == Answer.BEGUN) {
            begun = value == attempt;
        } else if (begun && kind == Answer.AGAIN) {
            requests.onAgain();
            beginAgain(nowNs + AGAIN_NS);
        } else if (begun) {
            leader.keepToStream();
            prober.onAnswer(nowNs);
            uplink.onAnswer(requests.waitedNs());
            requests.onAnswer(kind, count, value);
        }
    }

    /** Returns when the next probe or attempt is due. */
    long probeIfOverdue(NodeSession[] lines, long nowNs) {
        long probeDueNs = prober.probeIfOverdue(requests.outbox, lines, leader.line, nowNs);
        return Math.min(probeDueNs, Math.max(beginDueNs, nowNs + 1));
    }

    boolean isOverdue() {
        return prober.isOverdue();
    }
}
