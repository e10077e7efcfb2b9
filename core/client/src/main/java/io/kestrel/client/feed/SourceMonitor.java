package io.kestrel.client.feed;

import io.kestrel.log.Place;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The asking half of an {@link Upstream}: it keeps in touch with the sources, and starts a new flow whenever another becomes the fittest. */
final class SourceMonitor {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    final Wire wire;
    final Socket socket;
    final SourceSelector sourceSelector;
    final StreamFilter filter;
    final FlowReceiver flow;
    final SeekRequest seekRequest = new SeekRequest();
    final SourceDiagnosis diagnosis;
    final StatusSender statusSender;
    private final StallDetector stallDetector;
    private final SilenceDetector silenceDetector = new SilenceDetector();
    private final boolean keepsCopy;

    /** A node reads only to catch up or repair, so nobody waits for its next bytes. */
    private final boolean isNode;

    private long reviewDueNs = Long.MIN_VALUE;
    private long reviewedNs;
    private long startedNs;
    private long pass;
    /** Null unless the sources follow the members. */
    MemberSources memberSources;

    private long dueNs = Long.MIN_VALUE;

    /** When the present poll began. */
    long nowNs;
    /** How long the present source takes for a round of all its readers. */
    long spreadNs;

    SourceMonitor(
            Host host,
            Grant grant,
            RandomGenerator random,
            int segmentBytes,
            Wire wire,
            Socket socket,
            SourceSelector sourceSelector) {
        this.wire = wire;
        this.socket = socket;
        this.sourceSelector = sourceSelector;
        this.diagnosis = new SourceDiagnosis(sourceSelector, segmentBytes);
        this.filter = new StreamFilter(sourceSelector, grant.role() == Grant.Role.ADMIN);
        this.flow = new FlowReceiver(wire);
        this.statusSender = new StatusSender(host, wire, socket, flow, filter);
        this.keepsCopy = grant.keepsCopy();
        this.isNode = grant.role() == Grant.Role.NODE;
        this.stallDetector = new StallDetector(random);
    }

    /** Sends what is due. With {@code hasNews}, datagrams have come or the ring has more room. */
    void poll(boolean hasNews) {
        if (isWanted() && (hasNews || nowNs >= dueNs)) {
            if (reviewedNs < nowNs - SourceSelector.GAP_NS) {
                // What the reader has missed in a pause of its own is not its source's fault.
                sourceSelector.forgetLag();
            }
            boolean hasFallenSilent = !isNode && silenceDetector.poll(sourceSelector.active(), flow, spreadNs, nowNs);
            if (hasFallenSilent || nowNs >= reviewDueNs) {
                review();
            }
            FeedSource active = sourceSelector.active();
            boolean flows = flow.isOn() && active.session != null;
            dueNs = Math.min(
                    Math.min(reviewDueNs, silenceDetector.dueNs()),
                    flows ? statusSender.report(active, spreadNs, nowNs) : NEVER);
            socket.flush();
        }
    }

    long dueNs() {
        return isWanted() ? dueNs : NEVER;
    }

    void reviewAtOnce() {
        reviewDueNs = Long.MIN_VALUE;
    }

    /** The usual time between two requests for an offer. */
    long askGapNs() {
        return ASK_GAP_NS + spreadNs;
    }

    long pass() {
        return pass;
    }

    void showPass(long given) {
        if (given != 0) {
            pass = given;
            for (FeedSource source : sourceSelector.sources) {
                source.handshake.showPass(given);
            }
        }
    }

    void restart(long atNs) {
        seekRequest.stop();
        startedNs = atNs;
        sourceSelector.lag.restart();
        diagnosis.restart();
        nowNs = atNs;
        newFlow();
    }

    void newFlow() {
        flow.renew();
        stallDetector.restart();
        statusSender.onNewFlow();
        sourceSelector.active().askSoon(nowNs);
        reviewDueNs = Long.MIN_VALUE;
        dueNs = Long.MIN_VALUE;
    }

    private boolean isWanted() {
        return flow.isOn() || seekRequest.isOn() || statusSender.readPosition >= 0;
    }

    long needed() {
        return flow.isOn() ? flow.window.received() : seekRequest.needed();
    }

    SourceSelector judge() {
        return sourceSelector.at(needed(), spreadNs, nowNs);
    }

    SourceDiagnosis diagnose() {
        judge();
        return diagnosis;
    }

    /** Keeps in touch with the present source, and with the others while that one is less than ideal. */
    private void review() {
        updateSources();
        FeedSource left = sourceSelector.active();
        boolean isOwed = !flow.isOn() ? seekRequest.isOn() : left.holds(flow.window.received()) && flow.roomBytes() > 0;
        if (stallDetector.isStalled(
                isOwed && judge().fitness() != FeedSource.Fitness.SILENT, flow.window.received(), nowNs)) {
            left.onStalled(nowNs);
        }
        judge().choose();
        diagnosis.review();
        if (sourceSelector.active() != left) {
            newFlow();
            ask(left, 0);
        }
        if (seekRequest.isOn() && diagnose().expiredBefore() >= 0) {
            seekRequest.end(Place.failure(Place.Result.EXPIRED, diagnosis.expiredBefore()));
        } else if (seekRequest.isOn() && diagnose().isMissing()) {
            seekRequest.end(Place.failure(Place.Result.MISSING, 0));
        }
        long gapNs = askGapNs();
        // While bytes keep coming, they show that the source lives and reveal any loss, so a busy one is asked less.
        // A relay asks all the same, as only an offer renews its lease.
        long activeGapNs =
                flow.isOn() && !keepsCopy && nowNs - flow.suppliedNs() < gapNs ? gapNs + 4 * spreadNs : gapNs;
        long urgentGapNs = urgentGapNs();
        for (FeedSource source : sourceSelector.sources) {
            long ownGapNs = source == sourceSelector.active()
                    ? activeGapNs
                    : sourceSelector.gapNs(source, urgentGapNs, nowNs - startedNs < ASK_GAP_NS);
            if (ownGapNs >= 0) {
                ask(source, ownGapNs);
            }
        }
        reviewedNs = nowNs;
        reviewDueNs = nowNs + urgentGapNs / 2;
    }

    /** If an overdue source was the leader, the others have more only after the election. So at first they are asked often. */
    private long urgentGapNs() {
        FeedSource active = sourceSelector.active();
        return active.isOverdue()
                ? Math.clamp((nowNs - active.overdueSinceNs) / 4, HedgeDelay.SHORTEST_NS, ASK_GAP_NS) + spreadNs
                : askGapNs();
    }

    void updateSources() {
        if (memberSources != null) {
            statusSender.membersVersion = memberSources.update();
            showPass(pass);
        }
    }

    void ask(FeedSource source, long gapNs) {
        if (!source.beginAsking(gapNs, nowNs)) {
            return;
        }
        if (source == sourceSelector.active() && flow.isOn()) {
            statusSender.send(source, true, nowNs);
        } else {
            statusSender.sendWithoutFlow(source, source == sourceSelector.active(), nowNs);
        }
        if (source == sourceSelector.active() && seekRequest.isOn()) {
            seekRequest.send(source.session, filter.historyId(), wire, socket);
        }
    }
}
