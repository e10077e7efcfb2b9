package io.kestrel.chost;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Cluster;
import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.From;
import io.kestrel.log.Topic;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs a {@link Subscriber} for a C subscriber, and polls it only while the ring has room, so a slow program is a slow subscriber like any other.
 * Each entry carries its bookmark and the time of its commit, from which the library resumes and judges staleness.
 */
final class Reading implements Role, Subscriber.Handler {
    /** Breaks off a poll that has all but filled the ring. The next goes on with the entry after. */
    private static final class RingIsFull extends RuntimeException {
        private static final long serialVersionUID = 1;

        RingIsFull() {
            super(null, null, false, false);
        }
    }

    private static final String UNPROVEN =
            "No node that is in touch with a leader accepts this key; check `kestrel status`, and that the key is current.";

    /** No key is proved without a majority, but a node then serves an admin's. So after this long that key reads over UDP, where its source checks it. */
    private static final long ADMINS_WAIT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long NEVER = Long.MAX_VALUE;

    /** Most polls fit in this. */
    private static final int POLL_ROOM_BYTES = 512 << 10;
    /** A bookmark that the stream has left this far behind gives way to a position, or a resume would read all that again. */
    private static final long PROGRESS_BYTES = 16 << 20;

    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);

    private static final long ANY_TIME = Long.MIN_VALUE;
    private static final int KEEPS_START = 1;

    private static final int PLACE_BYTES = 32;
    private static final int ENTRY_BYTES = 80;
    private static final int IS_LIVE = 1;
    private static final int TIME_IS_UNCERTAIN = 2;
    private static final int EVENT_SHIFT = 8;

    private final Network network;
    private final OwnRelay relay;
    private final Region region;
    private final UnsafeBuffer buffer;
    private final Outlet outlet;
    private final Function<From, Subscriber> subscribers;
    private final Supplier<Subscriber> firstSubscriber;
    /** As {@link Hello#passed}. */
    private final long passed;
    /** Segments expire whole, so the library hears of each, and a resume reads little again. */
    private final long passedGapBytes;

    private final KeyProof proof;
    private final long keyId;
    private final long behindAfterNs;

    private Subscriber subscriber;
    private Via via = Via.AUTO;
    /** It counts only until the key is first proved, so the subscriber that it replaces has never been polled. */
    private long udpDueNs;

    /** It resumes from a bookmark, and may yet go on from {@link #passed} instead. */
    private boolean hasSecondStart;

    private boolean isOpen;
    /** It starts at a time that may not have come, for which no position can stand. */
    private long notBeforeNs;

    private boolean isProven;
    private boolean hasRoom = true;
    private long nowNs;
    private long busyNs;
    private long lookedNs;
    /** What the region was last told. */
    private long levelNs;

    /** The library can resume here. */
    private long toldPosition;
    /** What the library was last told beside its start. */
    private long toldPassed;
    /** The key is known not to have been revoked before this position. */
    private long allowedEnd;

    private long batchPosition = -1;
    private long batchCommittedNs;

    Reading(Host host, Network network, Cluster cluster, OwnRelay relay, Hello hello, Region region, Outlet outlet) {
        this.network = network;
        this.relay = relay;
        this.region = region;
        this.buffer = region.buffer;
        this.outlet = outlet;
        this.keyId = hello.key.grant().keyId();
        this.behindAfterNs = cluster.settings().behindAfterNs();
        this.proof = new KeyProof(host, network, relay, hello.key);
        this.udpDueNs = hello.key.grant().mayAdminister() ? host.bootClock().nanoTime() + ADMINS_WAIT_NS : NEVER;
        // With the relay named, it maps no other memory than that one's, whose revocations it can check.
        Supplier<Subscriber.Options> options =
                () -> new Subscriber.Options(via, List.of(relay.address())).with(hello.filter);
        this.subscribers = from -> {
            Subscriber started = new Subscriber(host, network, cluster, hello.key, from, options.get());
            started.keepToStream(hello.streamId());
            return started;
        };
        this.passed = hello.passed();
        this.passedGapBytes = Math.min(PROGRESS_BYTES, cluster.settings().segmentBytes());
        Bookmark bookmark = hello.bookmark().orElse(null);
        From from = bookmark == null ? hello.from() : From.position(bookmark.position());
        boolean hasGoneOn = passed > (from.kind() == From.Kind.POSITION ? from.value() : 0);
        this.notBeforeNs = from.kind() == From.Kind.TIME ? from.value() : ANY_TIME;
        // Only a bookmark is checked against the stream, so it is tried first.
        this.hasSecondStart = bookmark != null && hasGoneOn;
        this.firstSubscriber = () -> bookmark == null
                ? subscribers.apply(hasGoneOn ? From.position(passed) : from)
                : new Subscriber(host, network, cluster, hello.key, bookmark, options.get());
        this.subscriber = firstSubscriber.get();
    }

    @Override
    public int poll(long atNs, long unpolledNs) {
        nowNs = atNs;
        isProven = via == Via.UDP || proof.poll(atNs);
        if (isProven) {
            udpDueNs = NEVER;
        } else if (atNs >= udpDueNs) {
            proof.close();
            subscriber.close();
            via = Via.UDP;
            subscriber = firstSubscriber.get();
            return 1;
        }
        hasRoom = outlet.hasRoom(POLL_ROOM_BYTES);
        if (!isProven) {
            outlet.putObstacle(UNPROVEN);
        }
        if (!isProven || !hasRoom) {
            return 0;
        }
        busyNs = atNs;
        int work;
        try {
            work = subscriber.poll(this);
        } catch (RingIsFull _) {
            return 1;
        } catch (ExpiredException e) {
            if (!hasSecondStart || subscriber.position() >= passed) {
                throw e;
            }
            hasSecondStart = false;
            subscriber.close();
            subscriber = subscribers.apply(From.position(passed));
            return 1;
        }
        if (atNs - lookedNs >= LOOK_NS) {
            lookedNs = atNs;
            report();
        }
        if (work == 0 && atNs - levelNs >= LOOK_NS && isLevel()) {
            outlet.publish();
            setLevel(atNs);
        }
        return work;
    }

    private void report() {
        if (!outlet.hasRoom(Region.OVERHANG_BYTES)) {
            return;
        }
        long position = subscriber.position();
        if (!isOpen && subscriber.isLocated()) {
            open(position);
        } else if (isOpen && notBeforeNs == ANY_TIME && position - toldPosition >= PROGRESS_BYTES) {
            toldPosition = position;
            putPlace(outlet.claim(Outlet.Kind.PROGRESS, 0, PLACE_BYTES), position);
        } else if (isOpen
                && passed != 0
                && position / passedGapBytes > Math.max(toldPosition, toldPassed) / passedGapBytes) {
            toldPassed = position;
            putPlace(outlet.claim(Outlet.Kind.PROGRESS, KEEPS_START, PLACE_BYTES), position);
        }
        outlet.putObstacle(isOpen && !subscriber.lacksSource() ? "" : subscriber.whyNoSource());
    }

    private boolean isLevel() {
        return isOpen && subscriber.isLive() && subscriber.hasCurrentSource() && subscriber.lagBytes() == 0;
    }

    private void setLevel(long atNs) {
        levelNs = atNs;
        region.setLevel(atNs);
    }

    private void open(long position) {
        isOpen = true;
        toldPosition = position;
        putPlace(outlet.claimOpened(PLACE_BYTES), position);
    }

    private void putPlace(int at, long position) {
        buffer.putLong(at + 8, position);
        buffer.putLong(at + 16, subscriber.streamId());
        buffer.putLong(at + 24, behindAfterNs);
    }

    @Override
    public void onMessage(Message message) {
        if (message.timeNs() < notBeforeNs) {
            return;
        }
        int length = message.length();
        int flags = message.isTimeUncertain() ? TIME_IS_UNCERTAIN : 0;
        int at = claimEntry(
                message.position(), message.nextPosition(), message.timeNs(), message.client(), flags, length);
        buffer.putLong(at + 16, message.number());
        buffer.putLong(at + 24, message.seq());
        buffer.putLong(at + 32, message.topic());
        buffer.putBytes(at + ENTRY_BYTES, message.buffer(), message.offset(), length);
        breakOffIfFull();
    }

    @Override
    public void onEvent(Event event) {
        if (event.timeNs() < notBeforeNs) {
            return;
        }
        int kind = switch (event.kind()) {
            case OPENED -> 1;
            case CLOSED -> 2;
            case SILENT -> 3;
            case TIME -> 4;
        };
        int at = claimEntry(
                event.position(), event.nextPosition(), event.timeNs(), event.client(), kind << EVENT_SHIFT, 0);
        buffer.putLong(at + 16, 0);
        buffer.putLong(at + 24, 0);
        buffer.putLong(at + 32, Topic.NONE);
        breakOffIfFull();
    }

    private int claimEntry(long position, long nextPosition, long timeNs, int client, int flags, int length) {
        if (subscriber.bookmarkBatchPosition() != batchPosition) {
            beginBatch(position);
        }
        boolean isLive = subscriber.isLive();
        if (!isLive && levelNs != 0) {
            setLevel(0);
        }
        toldPosition = nextPosition;
        int at = outlet.claim(Outlet.Kind.ENTRY, flags | (isLive ? IS_LIVE : 0), ENTRY_BYTES + length);
        buffer.putLong(at + 8, position);
        buffer.putLong(at + 40, timeNs);
        buffer.putLong(at + 48, batchCommittedNs);
        buffer.putLong(at + 56, batchPosition);
        buffer.putLong(at + 64, subscriber.bookmarkChecksum());
        buffer.putInt(at + 72, client);
        buffer.putInt(at + 76, (int) (nextPosition - position));
        return at;
    }

    private void beginBatch(long position) {
        outlet.publish();
        if (position >= allowedEnd) {
            requireKey(position);
        }
        if (!isOpen) {
            open(position);
        }
        notBeforeNs = ANY_TIME;
        batchPosition = subscriber.bookmarkBatchPosition();
        batchCommittedNs = nowNs - subscriber.entryAgeNs();
    }

    /** A program can read its ring beyond what is published, so this comes before the copy. Over UDP the source has checked the key too. */
    private void requireKey(long position) {
        long end = relay.knownEnd().getAsLong();
        if (relay.isRevoked().test(keyId)) {
            throw Ending.revoked();
        }
        allowedEnd = Math.min(end, relay.knownEnd().getAsLong());
        if (position >= allowedEnd && subscriber.via() == Via.SHM) {
            throw new IllegalStateException("the relay has begun its copy of the stream again");
        }
    }

    private void breakOffIfFull() {
        if (!outlet.hasRoom(Region.OVERHANG_BYTES)) {
            throw new RingIsFull();
        }
    }

    /** Datagrams that are left unread would end a sleep on the sockets at once. */
    @Override
    public void sleep(long limitNs) {
        if (!isProven) {
            LockSupport.parkNanos(LOOK_NS);
        } else if (!hasRoom) {
            LockSupport.parkNanos(Math.clamp((nowNs - busyNs) / 8, MIN_NAP_NS, limitNs));
        } else {
            network.await(Math.min(subscriber.patienceNs(), limitNs));
        }
    }

    @Override
    public void close(boolean byProgram) {
        proof.close();
        subscriber.close();
    }
}
