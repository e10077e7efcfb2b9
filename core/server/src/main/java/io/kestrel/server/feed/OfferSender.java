package io.kestrel.server.feed;

import io.kestrel.log.History;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.transport.ExpiredEnd;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Host;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.OfferEncoder;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Tells a feed's readers what it holds, how current that is, and who the members are. */
final class OfferSender {
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Feed feed;
    private final Feed.Station station;
    private final Wire wire;
    private final TermBuffers terms;
    private final ArchiveReader archive;
    private final NanoClock bootClock;
    private final long behindAfterNs;
    private final OfferEncoder offer = new OfferEncoder();

    /** Null on a relay. */
    private final CommitProofs proofs;

    OfferSender(Feed feed, Feed.Station station, ArchiveReader archive, Host host, long behindAfterNs) {
        this.feed = feed;
        this.station = station;
        this.wire = feed.wire;
        this.terms = feed.terms;
        this.archive = archive;
        this.bootClock = host.bootClock();
        this.behindAfterNs = behindAfterNs;
        this.proofs = feed.isRelay() ? null : new CommitProofs(station);
    }

    /** Answers the demand, if it asks for an offer. */
    void onDemand(SubscriberSession reader, DemandDecoder demand) {
        if (demand.timeNs() > reader.askedNs) {
            reader.askedNs = demand.timeNs();
            reader.awaitsLevel = demand.awaitsLevel() == 1;
            reader.askedBootNs = reader.awaitsLevel ? bootClock.nanoTime() : 0;
        }
        if (proofs != null) {
            proofs.onDemand(demand);
        }
        if (demand.wantsOffer() != 0) {
            sendOffer(reader, demand.timeNs(), 0);
            if (reader.member != null) {
                feed.multicast.invite(reader.member, demand.timeNs());
            }
            tellMembers(reader.session, demand.membersVersion());
        }
    }

    private void tellMembers(Session session, long knownVersion) {
        if (knownVersion < station.directory().committed().version()) {
            station.directory().beginDatagram(wire, session.id());
            session.send(wire, feed.socket);
        }
    }

    /**
     * A reader that polls seldom would never find a recent answer to its own question. So one that is silent and not
     * live, though it has been sent everything, is told at each sweep where the stream ends.
     */
    void offerUnasked(SubscriberSession reader) {
        if (reader.awaitsLevel && reader.isFlowing() && reader.sent() >= terms.commit()) {
            long silentNs = bootClock.nanoTime() - reader.askedBootNs;
            if (silentNs > Math.min(Feed.SWEEP_NS, behindAfterNs / 4) && silentNs < Feeds.SESSION_TIMEOUT_NS) {
                sendOffer(reader, reader.askedNs, silentNs);
            }
        }
    }

    private void sendOffer(SubscriberSession reader, long echoNs, long echoAgeNs) {
        History history = terms.history();
        if (history == null) {
            return;
        }
        // In this order, so that the known position was committed by that time, and neither the lease nor the
        // confirmation is for a later commit.
        long knownCommit = terms.commitTimes().end();
        long confirmedNs = terms.confirmedNs();
        long confirmedEnd = terms.confirmedEnd();
        long bootTimeNs = bootClock.nanoTime();
        long timeNs = feed.clock.nanoTime();
        long currentForNs = terms.currentForNs(timeNs);
        long commit = terms.commit();
        boolean isConfirmed = commit >= confirmedEnd && confirmedNs > timeNs - Short.MAX_VALUE * MILLISECOND_NS;
        int flags = (currentForNs > 0 ? Feeds.CURRENT : 0)
                | (feed.leads() ? Feeds.LEADING : 0)
                | (reader.sender.isStuck() ? Feeds.STUCK : 0)
                | (reader.sender.isMissing() ? Feeds.MISSING : 0)
                | (feed.meter.isMoving(timeNs) ? Feeds.MOVING : 0)
                | (feed.isRelay() && feed.revocationGuard.isInTouch() ? Feeds.IN_TOUCH : 0)
                | (station.hasMetMajority().getAsBoolean() ? 0 : Feeds.UNCONFIRMED)
                | (feed.isRelay() ? Feeds.RELAY : 0);
        wire.begin(offer)
                .session(reader.session.id())
                .oldest(feed.oldestFor(reader.session))
                .commit(commit)
                .commitProof(proofs != null && currentForNs > 0 ? proofs.issue(history.id(), commit) : 0)
                .sent(reader.sent())
                .serial(feed.feedGroup.nextOfferSerial())
                .streamId(terms.streamId())
                .flow(reader.sender.flow())
                .spreadUs(
                        echoAgeNs > 0
                                ? (int) -TimeUnit.NANOSECONDS.toMicros(echoAgeNs)
                                : feed.subscriberSessions.spreadUs())
                .flags((byte) flags)
                .knownCommit(knownCommit)
                .timeNs(timeNs)
                .bootTimeNs(bootTimeNs)
                .currentForMs((short) Math.min(Short.MAX_VALUE, TimeUnit.NANOSECONDS.toMillis(currentForNs)))
                .confirmedAgoMs((short) (isConfirmed ? Math.ceilDiv(timeNs - confirmedNs, MILLISECOND_NS) : -1))
                .echoNs(echoNs)
                .lacksRoom(Wire.flag(reader.sender.filter.lacksRoom()))
                .expiredSegments(ExpiredEnd.inSegments(
                        archive.expiredEnd(), feed.reader.geometry().segmentBytes()));
        for (int relay : feed.feedGroup.path) {
            wire.out().putInt(wire.extend(Integer.BYTES), relay);
        }
        history.write(wire.out(), wire.extend(history.bytes()));
        reader.session.send(wire, feed.socket);
    }
}
