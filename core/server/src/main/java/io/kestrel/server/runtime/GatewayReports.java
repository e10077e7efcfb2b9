package io.kestrel.server.runtime;

import io.kestrel.consensus.ClientRecord;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongHashMap;

/** What gateways have told this leader's lanes about themselves. The lanes write it, and the consensus thread turns it into events. */
public final class GatewayReports {

    /** The latest times are dropped first. Their gateways ask again, at least twice a second. */
    private static final int MAX_WANTED_TIMES = 4096;

    private record TimeRequest(long timeNs, int client, long token) {}

    /** The holder of a client ID since its last fence: one gateway, or twins with a range of tokens. */
    public static final class Holder {
        private final long firstToken;
        private final long lastToken;

        /** The standing request of each twin, or of the one gateway, by token. */
        private final Map<Long, TimeRequest> requests = new ConcurrentHashMap<>();

        /** The serial of the latest report about each twin, or about the one gateway, by token and random session ID. Null until one has come. */
        private Long2LongHashMap serials;

        /** Set by a lane or the presence worker, and cleared by the consensus thread. */
        public volatile boolean isHeard = true;

        /** Likewise: a twin has reported, or may yet, whose reports are not known to reach the presence port. */
        public volatile boolean hasTwinOnLanesOnly = true;

        /** Null until the gateway has closed. Then it says whether the sequencer has finished with all that its session had sent. */
        private volatile BooleanSupplier isDrained;
        /** For the consensus thread: the client's last number when it last looked. */
        public long lastSeq;

        /** For the consensus thread: the presence port's observed time at the last sign of life. */
        public long heardNs;

        /** For the consensus thread: the lanes' observed time at the last sign of life that may have had no other way to come. */
        public long heardByLanesNs;

        /** Other threads than the consensus thread may read it only for statistics. */
        public final ClientRecord record;

        /** For statistics: the key and the address of the latest report, and what it said. The address is 0 until one has come. */
        public volatile long keyId;

        public volatile long address;
        public volatile GatewayPath path = GatewayPath.UDP;
        public volatile int heldBackPercent;

        public Holder(ClientRecord record) {
            this.record = record;
            this.firstToken = record.token();
            this.lastToken = record.lastToken();
        }

        public boolean isTwins() {
            return firstToken > 0;
        }

        /** Whether the gateway has closed, and no message of its session is still to come. */
        public boolean isClosed() {
            return isDrained != null && isDrained.getAsBoolean();
        }

        /**
         * For a lane. Returns false if the report is a replay, or was overtaken by a later one about the same gateway. Reports about
         * other gateways of its connection do not count, as the network may reorder them.
         */
        public synchronized boolean advanceSerial(long token, long sessionId, long serial) {
            serials = serials == null ? new Long2LongHashMap(Long.MIN_VALUE) : serials;
            // Each connection counts for itself, and the loser of two resumptions may report the winner's token.
            long reporter = token ^ sessionId;
            boolean isLatest = serial > serials.get(reporter);
            if (isLatest) {
                serials.put(reporter, serial);
            }
            return isLatest;
        }
    }

    public final Map<Integer, Holder> holders = new ConcurrentHashMap<>();
    /** Set by a lane when a gateway closes. */
    public volatile boolean hasClosings;
    /** Set by a lane when the earliest wanted time changes. */
    public volatile boolean hasEarlierTime;

    private final ConcurrentSkipListSet<TimeRequest> wanted =
            new ConcurrentSkipListSet<>(Comparator.comparingLong(TimeRequest::timeNs)
                    .thenComparingInt(TimeRequest::client)
                    .thenComparingLong(TimeRequest::token));

    /** It sorts after every request that this leader has met. */
    private volatile TimeRequest written = lastAt(0);

    /** Null unless a publisher with that token holds the client ID. Nobody else's report is believed. */
    public Holder holder(int client, long token) {
        Holder holder = holders.get(client);
        return holder == null || token < holder.firstToken || token > holder.lastToken || holder.isDrained != null
                ? null
                : holder;
    }

    /** For a lane. Returns whether the consensus thread should be woken. */
    public boolean onPresence(Holder holder, int client, long token, long wantedTimeNs) {
        holder.isHeard = true;
        return (wantedTimeNs > written.timeNs || !holder.requests.isEmpty())
                && replace(holder, new TimeRequest(wantedTimeNs, client, token));
    }

    /** As {@link #onPresence}, for a closing. A twin that closes may leave others running, so twins only ever fall silent. */
    public boolean onClosing(Holder holder, long token, BooleanSupplier isDrained) {
        if (token < 0) {
            holder.isDrained = isDrained;
            hasClosings = true;
        }
        return token < 0;
    }

    /** The earliest time that is still to be written, or {@link Long#MAX_VALUE}. */
    public long earliestWantedTimeNs() {
        TimeRequest earliest = wanted.higher(written);
        return earliest == null ? Long.MAX_VALUE : earliest.timeNs;
    }

    public void onTimeWritten(long timeNs) {
        written = lastAt(timeNs);
        wanted.headSet(written, true).clear();
    }

    private static TimeRequest lastAt(long timeNs) {
        return new TimeRequest(timeNs, Integer.MAX_VALUE, Long.MAX_VALUE);
    }

    /** A request for no time, or for one that has been written, only ends the gateway's last. Returns whether the new one is the earliest. */
    private boolean replace(Holder holder, TimeRequest request) {
        boolean stands = request.timeNs > written.timeNs;
        TimeRequest last = stands ? holder.requests.put(request.token, request) : holder.requests.remove(request.token);
        if (last != null && !last.equals(request)) {
            wanted.remove(last);
        }

        boolean isEarlier = stands && wanted.add(request) && request.timeNs <= earliestWantedTimeNs();
        if (wanted.size() > MAX_WANTED_TIMES) {
            wanted.pollLast();
        }
        if (isEarlier) {
            hasEarlierTime = true;
        }
        return isEarlier;
    }
}
