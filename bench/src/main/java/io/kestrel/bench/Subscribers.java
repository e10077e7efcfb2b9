package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.status.NodeState;
import io.kestrel.harness.Program;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** All the subscribers, in the run's own process and in others. */
final class Subscribers implements AutoCloseable {
    private static final long REFERENCE_WAIT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long GLANCE_NS = TimeUnit.MILLISECONDS.toNanos(5);

    final CommonLoss commonLoss = new CommonLoss();
    final Seating seating;
    final Board board;
    private final Rig rig;
    private final List<ReaderProcess> processes = new ArrayList<>();
    private final Readers own;
    /** Has no rows unless some subscriber reads topics or blocks. */
    private final Readers reference;
    /** Of all processes; null until closed. */
    private Readers.Report report;

    /** {@code local} is null if the cluster is not the run's own. */
    Subscribers(Rig rig, LocalCluster local, NodeState leader) throws IOException {
        this.rig = rig;
        Plan plan = rig.plan();
        Plan.Housing housing = plan.audience().housing();
        int others = housing.processes() + housing.witnesses();
        seating = new Seating(plan, rig.cluster(), leader.node(), rig.payloads().seed());
        board = Board.create(others == 0 ? null : ReaderProcess.boardFile(local.clusterFile()), seating.rows.size());
        board.setClock(rig.clock());
        for (int process = 0; process < others; process++) {
            processes.add(new ReaderProcess(local, process, Briefing.of(rig, seating, process, leader.commit())));
        }
        own = startHere(Seating.OWN_PROCESS, leader, plan.has(Fault.Kind.DROP_FOR_ALL_SUBSCRIBERS) ? commonLoss : null);
        reference = startHere(Seating.REFERENCE, leader, null);
    }

    List<Program> programs() {
        return processes.stream().map(process -> process.program).toList();
    }

    /** Negative until all have found the stream. */
    long slowestPosition() {
        return slowestPosition(_ -> true);
    }

    /** Of the rows that such a fault strikes. */
    long slowestPosition(Fault.Kind fault) {
        return slowestPosition(row -> row.places().stream().anyMatch(place -> seating.strikes(fault, row, place)));
    }

    long deliveries() {
        return seating.rows.stream()
                .mapToLong(row -> board.deliveries(row.index()))
                .sum();
    }

    int behind() {
        return seating.rows.stream().mapToInt(row -> board.behind(row.index())).sum();
    }

    /** Once closed: of those that read every message one by one, the itemized ones first. */
    List<Audit> audits() {
        return report.receipts().stream()
                .map(Receipt::audit)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Once closed: how many got all that they asked for, and got it right. The {@link Reference} does not count. */
    int complete(List<Ledger> ledgers, List<Audit> audits) {
        Set<Audit> complete = Verdict.completeAudits(ledgers, audits, rig.violations());
        Optional<Audit> judge = complete.stream()
                .filter(audit -> audit.subscriber == Seating.REFERENCE)
                .findAny();
        if (judge.isEmpty()) {
            return complete.size();
        }
        Digests digests = reference.digests().orElseThrow();
        return complete.size()
                - 1
                + Verdict.completeReceipts(receipts(), digests, judge.get().lastPosition(), rig.violations());
    }

    /** Once closed: of all but the {@link Reference}. */
    List<Receipt> receipts() {
        return report.receipts().stream()
                .filter(receipt -> receipt.place().subscriber() != Seating.REFERENCE)
                .toList();
    }

    /** Once closed. */
    Latencies latencies() {
        return report.latencies();
    }

    /** Once closed: as {@link WorstWaits#aroundNs}, of the deliveries that were timed. */
    long worstWaitAroundNs(long atNs) {
        return report.worstWaits().aroundNs(atNs);
    }

    /** Once closed. */
    Optional<Audit> furthest() {
        return audits().stream().max(Comparator.comparingLong(Audit::lastPosition));
    }

    /** Once closed. */
    void writeTo(ObjectNode json, List<Saboteur.Strike> strikes) {
        Plan.Audience audience = rig.plan().audience();
        List<Receipt> receipts = receipts();
        boolean readsHere = audience.subscribers() > 0 && audience.housing().processes() == 0;
        json.put("subscribers", audience.everyone());
        json.put(
                "whole_stream",
                audience.interests().wholeStream() + audience.housing().witnesses());
        json.put("subscriber_groups", audience.housing().groups());
        json.put("subscriber_processes", processes.size() + (readsHere ? 1 : 0));
        json.put("via", audience.via().name().toLowerCase(Locale.ROOT));
        json.put(
                "fell_behind",
                receipts.stream()
                        .mapToLong(receipt -> receipt.fellBehindNs().size())
                        .sum());
        json.put("fell_behind_undisturbed", seating.undisturbedFalls(receipts, strikes));
        json.put("caught_up", receipts.stream().mapToLong(Receipt::caughtUp).sum());
        furthest()
                .ifPresent(audit -> json.put("stream_messages", audit.count())
                        .put("stream_hash", HexFormat.of().toHexDigits(audit.runningHash())));
    }

    @Override
    public void close() {
        if (report != null) {
            return;
        }
        board.setDawdleNs(0);
        processes.forEach(ReaderProcess::askToStop);
        report = own.finish();
        for (ReaderProcess process : processes) {
            try {
                report.add(process.awaitReport());
            } catch (IOException e) {
                rig.mishaps().add("a process of subscribers left no report: " + e.getMessage());
            }
        }
        awaitReference();
        report.add(reference.finish());
        report.receipts()
                .sort(Comparator.comparingInt(receipt -> receipt.place().subscriber()));
        rig.violations().addAll(report.violations());
        rig.mishaps().addAll(report.mishaps());
    }

    private Readers startHere(int process, NodeState leader, CommonLoss loss) {
        Briefing briefing = Briefing.of(rig, seating, process, leader.commit());
        return new Readers(new Readers.Room(briefing, board, rig.host(), rig.cluster(), rig.key(), loss));
    }

    /** It must have read as far as any whom it is to judge. */
    private void awaitReference() {
        long furthest = receipts().stream().mapToLong(Receipt::position).max().orElse(0);
        long deadlineNs = System.nanoTime() + REFERENCE_WAIT_NS;
        while (slowestPosition(row -> row.process() == Seating.REFERENCE) < furthest
                && System.nanoTime() - deadlineNs < 0) {
            LockSupport.parkNanos(GLANCE_NS);
        }
    }

    private long slowestPosition(Predicate<Seating.Row> counts) {
        return seating.rows.stream()
                .filter(counts)
                .mapToLong(row -> board.slowestPosition(row.index()))
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
