package io.kestrel.examples.venue;

import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.Session;
import quickfix.field.ExecID;
import quickfix.field.MsgSeqNum;
import quickfix.field.SecondaryOrderID;
import quickfix.fix44.ExecutionReport;

/**
 * Hands each report to a FIX session once, however often the gateway restarts and replays.
 *
 * <p>QuickFIX/J stores a message before it sends it, and resends from that store. Each report carries its position, so the newest in the store says
 * where to go on. A logon that resets the sequence numbers empties the store, so the position is first copied to a file.
 */
final class FixOutbox {
    private final Session session;
    private final GroupCommitStore store;
    private final Path positionFile;
    private long storedPosition;

    /** Before the session accepts a logon. */
    FixOutbox(Session session, GroupCommitStore store, Path positionFile) throws IOException {
        this.session = session;
        this.positionFile = positionFile;
        this.store = store;
        storedPosition = savePosition();
        store.runBeforeEachReset(this::savePosition);
    }

    /** The report leaves by the next {@link #flush}. While the counterparty is away it is only stored, and its next logon fetches it. */
    void send(Message report, long position) {
        if (position <= storedPosition) {
            return;
        }
        // An OrderCancelReject has no ExecID.
        report.setString(
                report instanceof ExecutionReport ? ExecID.FIELD : SecondaryOrderID.FIELD, Long.toString(position));
        store.groupThisThreadsMessages();
        // The result is false both for a counterparty that is away and for a store that has failed.
        if (!session.send(report) && !isStored(report)) {
            throw new KestrelException(
                    "The store of " + session.getSessionID() + " did not take a report; check its disk.");
        }
        storedPosition = position;
    }

    void flush() {
        try {
            store.commit();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isStored(Message report) {
        return report.getHeader()
                .getOptionalString(MsgSeqNum.FIELD)
                .filter(number -> Integer.parseInt(number) < session.getExpectedSenderNum())
                .isPresent();
    }

    /** Brings the file up to the store's newest report, and returns that position. */
    private long savePosition() {
        try {
            byte[] saved = Files.exists(positionFile) ? Files.readAllBytes(positionFile) : new byte[0];
            long position =
                    Math.max(saved.length == Long.BYTES ? ByteBuffer.wrap(saved).getLong() : -1, newestIn(store));
            byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(position).array();
            Files.write(
                    positionFile, bytes, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
            return position;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long newestIn(MessageStore store) throws IOException {
        for (int number = store.getNextSenderMsgSeqNum() - 1; number > 0; number--) {
            List<String> found = new ArrayList<>();
            store.get(number, number, found);
            for (int tag : List.of(ExecID.FIELD, SecondaryOrderID.FIELD)) {
                String position = found.isEmpty() ? null : MessageUtils.getStringField(found.getFirst(), tag);
                if (position != null) {
                    return Long.parseLong(position);
                }
            }
        }
        return -1;
    }
}
