package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.os.WorkerThread;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The reading threads of one process. */
final class Readers {
    /**
     * What those threads share.
     *
     * @param commonLoss null unless the subscribers are to lose a datagram
     */
    record Room(
            Briefing briefing,
            Board board,
            Host host,
            Cluster cluster,
            Key key,
            CommonLoss commonLoss,
            Findings violations,
            Findings mishaps) {
        Room(Briefing briefing, Board board, Host host, Cluster cluster, Key key, CommonLoss commonLoss) {
            this(
                    briefing,
                    board,
                    host.with(new SharedMappings(host.memory(), host.clock())),
                    cluster,
                    key,
                    commonLoss,
                    new Findings(),
                    new Findings());
        }

        Host hostOfSubscriber() {
            return commonLoss == null ? host : commonLoss.afflict(host);
        }

        Audit newAudit(int subscriber) {
            return new Audit(subscriber, briefing.firstClient(), briefing.clients(), violations);
        }
    }

    /** What the subscribers of one process found, or those of several. */
    record Report(
            List<Receipt> receipts, Latencies latencies, WorstWaits worstWaits, Findings violations, Findings mishaps)
            implements Serializable {
        void add(Report other) {
            receipts.addAll(other.receipts);
            latencies.add(other.latencies);
            worstWaits.add(other.worstWaits);
            violations.addAll(other.violations);
            mishaps.addAll(other.mishaps);
        }
    }

    private final Room room;
    private final List<Reader> readers;
    private final List<WorkerThread> threads;

    Readers(Room room) {
        this.room = room;
        this.readers =
                room.briefing.rows().stream().map(row -> Reader.of(row, room)).toList();
        this.threads =
                readers.stream().map(reader -> Rig.start(reader, room.mishaps)).toList();
    }

    /** Empty unless one of the rows is the {@link Reference}'s. */
    Optional<Digests> digests() {
        return readers.stream()
                .flatMap(reader -> reader.seats.stream())
                .filter(Reference.class::isInstance)
                .map(seat -> ((Reference) seat).digests)
                .findAny();
    }

    /** Stops the threads. */
    Report finish() {
        threads.forEach(WorkerThread::stop);
        threads.forEach(WorkerThread::close);
        Plan.Period period = room.briefing.period();
        Report report = new Report(
                new ArrayList<>(), new Latencies(period), new WorstWaits(period), room.violations, room.mishaps);
        for (Reader reader : readers) {
            report.receipts.addAll(reader.finish());
            report.latencies.add(reader.stopwatch.latencies);
            report.worstWaits.add(reader.stopwatch.worstWaits);
        }
        return report;
    }
}
