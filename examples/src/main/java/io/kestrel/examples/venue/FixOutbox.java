package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.service.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Session;
import quickfix.field.ExecID;
import quickfix.field.OrderID;
import quickfix.field.PossResend;
import quickfix.field.SecondaryOrderID;
import quickfix.field.TestReqID;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.TestRequest;

/**
 * Hands each report to a FIX session once, however often the gateway restarts and replays.
 *
 * <p>QuickFIX/J stores a message before it sends it, and resends from that store. Each report carries its position, so the newest in the store says
 * where to go on. A reset empties the store, so the position is first copied to a {@link ReportMark}.
 *
 * <p>Any logon may ask for a reset, so no report is left to the store alone. Each is kept until the answer to a later
 * TestRequest confirms it, and what is unconfirmed at a reset is sent again, with PossResend. In a session that resets
 * itself, as at the end of each day, a report is not even stored until the counterparty is logged on.
 *
 * <p>Once the session's thread runs, only {@link #add} and {@link #onHeartbeat} are for other threads.
 */
final class FixOutbox implements GroupCommitStore.ResetListener {
    private static final int MAX_GROUP_REPORTS = 500;
    /** A TestReqID is this, and the position of the last report before it. */
    private static final String QUESTION = "reports-";

    private record Report(long position, String text) {}

    private final GroupCommitStore store;
    private final Path markFile;
    private final boolean waitsForLogon;
    private final Deque<Report> waiting = new ConcurrentLinkedDeque<>();
    private final Deque<Report> unconfirmed = new ArrayDeque<>();
    private final AtomicLong confirmedPosition = new AtomicLong(ReportMark.NONE);

    private volatile ReportMark mark;
    /** Of the newest report in the store. */
    private long storedPosition;

    private boolean mustAsk;

    /** Before the session is made, as that may reset the store. The mark is of the stream that was last reported on. */
    FixOutbox(GroupCommitStore store, Path markFile, ReportMark saved, boolean waitsForLogon) throws IOException {
        this.store = store;
        this.markFile = markFile;
        this.waitsForLogon = waitsForLogon;
        // A crash may have come between a reset and its mark.
        int firstNumber = Math.clamp(saved.firstNumber(), 1, store.getNextSenderMsgSeqNum());
        storedPosition = newestStoredFrom(firstNumber);
        mark = saved.withFirstNumber(firstNumber);
        store.listenForResets(this);
    }

    /**
     * Before the first report of that stream. Each stream uses the same positions again, so those of another are forgotten.
     *
     * @param firstPositionFrom as {@link StreamCopy#firstPositionFrom}
     */
    void keepToStream(long streamId, LongUnaryOperator firstPositionFrom, LongSupplier ordersEnd) throws IOException {
        if (mark.streamId() != streamId && mark.streamId() != ReportMark.NONE) {
            storedPosition = ReportMark.NONE;
            mark = mark.ofNextStream(store.getNextSenderMsgSeqNum());
        }
        long newestSent = Math.max(storedPosition, Math.max(mark.settled(), mark.maybeSent()));
        long afterLoss = firstPositionFrom.applyAsLong(newestSent);
        if (afterLoss != newestSent) {
            mark = mark.ofHistoryFrom(afterLoss);
        }
        save(mark.at(streamId, ordersEnd), true);
        store.syncFolder();
    }

    /** Takes the reports in the order of their outputs. */
    void add(Message report, Delivery output) {
        long position = output.position();
        if (position > mark.settled() && Output.of(output).inputPosition() < mark.firstInput()) {
            System.err.println("Client " + output.topic() + " is not sent "
                    + report.toString().replace('\u0001', '|')
                    + ", as it may have had that before the results were lost or formatted; reconcile it by hand.");
        } else if (position > mark.settled()) {
            // A new stream uses the same positions again, and the counterparty would take their reports for repeats.
            String suffix = mark.earlierStreams() == 0 ? "" : "-" + mark.earlierStreams();
            report.getOptionalString(OrderID.FIELD)
                    .filter(id -> !id.equals(FixReports.NO_ORDER_ID))
                    .ifPresent(id -> report.setString(OrderID.FIELD, id + suffix));
            // An OrderCancelReject has no ExecID.
            report.setString(
                    report instanceof ExecutionReport ? ExecID.FIELD : SecondaryOrderID.FIELD, position + suffix);
            waiting.add(new Report(position, report.toString()));
        }
    }

    /** @param testReqId null if the Heartbeat has none */
    void onHeartbeat(String testReqId) {
        if (testReqId != null && testReqId.matches(QUESTION + "\\d{1,19}")) {
            confirmedPosition.accumulateAndGet(
                    Long.parseUnsignedLong(testReqId.substring(QUESTION.length())), Math::max);
        }
    }

    boolean isConfirmed() {
        return unconfirmed.isEmpty() || unconfirmed.getLast().position <= confirmedPosition.get();
    }

    /** A resend leaves out the TestRequests, so one that has not been answered by then never will be. */
    void askAgain() {
        mustAsk = true;
    }

    /** Stores a group of reports, which leave at the store's next commit. Returns whether more are ready. */
    boolean handOver(Session session, boolean isCounterpartyThere) throws IOException {
        settleConfirmed();
        if (waitsForLogon && !isCounterpartyThere) {
            return false;
        }
        for (int i = 0; i < MAX_GROUP_REPORTS && !waiting.isEmpty(); i++) {
            Report report = waiting.remove();
            if (report.position > storedPosition) {
                session.send(messageOf(report));
                storedPosition = report.position;
            }
            unconfirmed.add(report);
            mustAsk = true;
        }
        if (mustAsk && isCounterpartyThere && !unconfirmed.isEmpty()) {
            session.send(new TestRequest(new TestReqID(QUESTION + unconfirmed.getLast().position)));
        }
        mustAsk = false;
        return !waiting.isEmpty();
    }

    @Override
    public void beforeReset() throws IOException {
        settleConfirmed();
        save(mark.withPositions(ReportMark.NONE, storedPosition), true);
        while (!unconfirmed.isEmpty()) {
            waiting.addFirst(unconfirmed.removeLast());
        }
        storedPosition = ReportMark.NONE;
    }

    @Override
    public void afterReset() throws IOException {
        save(mark.withFirstNumber(1), true);
    }

    /** This mark is not synced. If a power loss sets it back, a report may come again, with PossResend. */
    private void settleConfirmed() throws IOException {
        long confirmed = confirmedPosition.getAndSet(ReportMark.NONE);
        long settled = ReportMark.NONE;
        while (!unconfirmed.isEmpty() && unconfirmed.element().position <= confirmed) {
            settled = unconfirmed.remove().position;
        }
        if (settled != ReportMark.NONE) {
            save(mark.withPositions(settled, ReportMark.NONE), false);
        }
    }

    private void save(ReportMark newMark, boolean syncs) throws IOException {
        newMark.write(markFile, syncs);
        mark = newMark;
    }

    private Message messageOf(Report report) {
        try {
            Message message = new Message(report.text, false);
            if (report.position <= mark.maybeSent()) {
                message.getHeader().setBoolean(PossResend.FIELD, true);
            }
            return message;
        } catch (InvalidMessage e) {
            throw new IllegalStateException(e);
        }
    }

    private long newestStoredFrom(int firstNumber) throws IOException {
        for (int number = store.getNextSenderMsgSeqNum() - 1; number >= firstNumber; number--) {
            List<String> found = new ArrayList<>();
            store.get(number, number, found);
            for (int tag : List.of(ExecID.FIELD, SecondaryOrderID.FIELD)) {
                String position = found.isEmpty() ? null : MessageUtils.getStringField(found.getFirst(), tag);
                if (position != null) {
                    return Long.parseLong(position.split("-", -1)[0]);
                }
            }
        }
        return ReportMark.NONE;
    }
}
