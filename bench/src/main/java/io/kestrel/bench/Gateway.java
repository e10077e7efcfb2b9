package io.kestrel.bench;

import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.log.Topic;
import org.agrona.concurrent.UnsafeBuffer;

/** One client: offers its arrivals, and books the answers. It belongs to its {@link Loader}'s thread. */
final class Gateway implements Publisher.Listener {
    /** Its place among its loader's gateways. */
    final int slot;

    final Loader.Link link;
    final Ledger ledger;
    private final Loader loader;
    private final Tally tally;
    private final GatewayTally ownTally;
    private final Arrivals arrivals;
    private final Publisher publisher;

    private long nextDueNs;
    private long unblockedNs = Long.MIN_VALUE;
    /** Its waiting has been booked up to here. */
    private long bookedNs = Long.MIN_VALUE;

    Gateway(Loader loader, int slot, Loader.Link link, int index, Ledger ledger, Arrivals arrivals) {
        this.loader = loader;
        this.tally = loader.tally;
        this.ownTally = new GatewayTally(index);
        tally.gateways.add(ownTally);
        this.slot = slot;
        this.link = link;
        this.ledger = ledger;
        this.arrivals = arrivals;
        this.nextDueNs = arrivals.dueNs();
        this.publisher = link.connection.publisher(ledger.client, this);
    }

    long nextDueNs() {
        return nextDueNs;
    }

    void onUnblocked(long nowNs) {
        unblockedNs = nowNs;
    }

    Publisher.State state() {
        return publisher.state();
    }

    Publisher.Offer offer(Payloads payloads, UnsafeBuffer scratch, long nowNs) {
        long seq = publisher.nextSeq();
        int bytes = arrivals.bytes();
        long topic = payloads.fill(scratch, bytes, ledger.client, seq, nextDueNs);
        Publisher.Offer offer = publisher.offer(seq, topic, scratch, 0, bytes);
        if (offer == Publisher.Offer.ACCEPTED) {
            ledger.onOffered(
                    seq, nextDueNs, Payloads.digest(topic, scratch, 0, bytes), Topic.bytes(topic) + bytes, nowNs);
            tally.onOffered(nextDueNs, unblockedNs, nowNs);
            advance();
        }
        return offer;
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        long dueNs = ledger.onSequenced(seq, position, duplicate);
        if (dueNs != Ledger.UNEXPECTED) {
            long nowNs = loader.onAnswer();
            bookWait(dueNs, nowNs, true);
            tally.onSequenced(dueNs, nowNs);
            ownTally.onSequenced(dueNs);
            recordLatency(dueNs, nowNs);
            tally.sampled.onSequenced(
                    position, ledger.lastPayloadBytes(), dueNs, dueNs + ledger.lastOfferDelayNs(), nowNs);
        }
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        long dueNs = ledger.onFailed(seq, failure);
        if (dueNs != Ledger.UNEXPECTED) {
            long nowNs = loader.onAnswer();
            bookWait(dueNs, nowNs, failure != Failure.CLOSED);
            recordLatency(dueNs, nowNs);
            tally.refused += failure.isRefusal() ? 1 : 0;
            tally.unknown += failure.isRefusal() ? 0 : 1;
        }
    }

    /** What was never taken counts with the time that it has waited, or giving up would flatter the percentiles. */
    void abandonBacklog(long nowNs) {
        for (; nextDueNs != Arrivals.NEVER; advance()) {
            bookWait(Math.min(nextDueNs, nowNs), nowNs, false);
            recordLatency(nextDueNs, nowNs);
            tally.neverSent++;
        }
    }

    private void recordLatency(long dueNs, long nowNs) {
        tally.recordLatency(dueNs, nowNs);
        ownTally.recordLatency(dueNs, nowNs);
    }

    private void advance() {
        arrivals.advance();
        nextDueNs = arrivals.dueNs();
    }

    private void bookWait(long dueNs, long nowNs, boolean answered) {
        if (nowNs != bookedNs) {
            tally.silences.onWaited(Math.max(dueNs, bookedNs), nowNs);
            bookedNs = nowNs;
            if (answered) {
                tally.silences.onAnswered(nowNs);
            }
        }
    }
}
