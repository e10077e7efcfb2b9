package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.PossResend;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.TestReqID;
import quickfix.field.Text;
import quickfix.fix44.BusinessMessageReject;
import quickfix.fix44.TestRequest;

/**
 * Carries QuickFIX/J's own rejects over the resets of a session that resets itself. They are not in the stream, so a file keeps each until the answer to a
 * later TestRequest confirms it.
 *
 * <p>A Reject names its request by MsgSeqNum, which after a reset is another message's. So it comes again as a BusinessMessageReject that names the ClOrdID.
 * Only {@link #onHeartbeat} is for other threads than the session's.
 */
final class UnconfirmedRejects {
    /** @param run the {@link GroupCommitStore#run} in which it was last sent */
    private record Reject(String clOrdId, String requestType, String text, long run) {
        static Reject parse(String line) {
            List<String> words = Stream.of(line.split(" ", -1))
                    .map(word -> URLDecoder.decode(word, ISO_8859_1))
                    .toList();
            return new Reject(words.get(0), words.get(1), words.get(2), Long.parseLong(words.get(3)));
        }

        String line() {
            return Stream.of(clOrdId, requestType, text, Long.toString(run))
                    .map(word -> URLEncoder.encode(word, ISO_8859_1))
                    .collect(Collectors.joining(" "));
        }

        Message repeat() {
            Message message = new BusinessMessageReject(
                    new RefMsgType(requestType), new BusinessRejectReason(BusinessRejectReason.OTHER));
            message.getHeader().setBoolean(PossResend.FIELD, true);
            message.setString(BusinessRejectRefID.FIELD, clOrdId);
            message.setString(Text.FIELD, text);
            return message;
        }
    }

    /** A TestRequest, and the rejects that were sent before it. */
    private static final class Question {
        final String id = "rejects-" + UUID.randomUUID();
        final Set<Reject> rejects;
        volatile boolean isAnswered;

        Question(Set<Reject> rejects) {
            this.rejects = rejects;
        }
    }

    private final GroupCommitStore store;
    private final Path file;
    private final Map<String, Reject> byClOrdId = new LinkedHashMap<>();
    /** By MsgSeqNum. QuickFIX/J judges a request that follows a gap only once the gap is filled. */
    private final NavigableMap<Integer, Message> uncountedRequests = new TreeMap<>();

    /** Null unless an answer is awaited. */
    private volatile Question question;

    private boolean isSaved = true;

    UnconfirmedRejects(GroupCommitStore store, Path file) throws IOException {
        this.store = store;
        this.file = file;
        if (Files.exists(file)) {
            Files.readAllLines(file).stream()
                    .map(Reject::parse)
                    .forEach(reject -> byClOrdId.put(reject.clOrdId, reject));
        }
    }

    /** Before QuickFIX/J takes the message. Only the rejects of such messages are kept. */
    void onArrival(int number, Message message) {
        uncountedRequests.headMap(store.getNextTargetMsgSeqNum()).clear();
        uncountedRequests.put(number, message);
    }

    /** Takes each message that QuickFIX/J sends. Only a reject has a RefSeqNum. */
    void onSent(Message message) {
        Message request = message.getOptionalString(RefSeqNum.FIELD)
                .map(number -> uncountedRequests.remove(Integer.valueOf(number)))
                .orElse(null);
        if (request != null && !clOrdIdOf(request).isEmpty()) {
            keep(
                    clOrdIdOf(request),
                    request.getHeader().getOptionalString(MsgType.FIELD).orElseThrow(),
                    message.getOptionalString(Text.FIELD).orElse("The message is malformed."));
        }
    }

    /** The counterparty has used the ClOrdID again, and would take a repeat of the old reject for the answer to this request. */
    void supersede(Message request) {
        isSaved &= byClOrdId.remove(clOrdIdOf(request)) == null;
    }

    /** @param testReqId null if the Heartbeat has none */
    void onHeartbeat(String testReqId) {
        Question asked = question;
        if (asked != null && asked.id.equals(testReqId)) {
            asked.isAnswered = true;
        }
    }

    boolean isConfirmed() {
        settleConfirmed();
        return byClOrdId.isEmpty();
    }

    /** As {@link FixOutbox#askAgain}. */
    void askAgain() {
        settleConfirmed();
        question = null;
    }

    /** While the counterparty is there: sends again what a reset has taken from the store, and asks for a confirmation. */
    void handOver(Session session) {
        if (isConfirmed() || question != null) {
            return;
        }
        for (Reject reject : List.copyOf(byClOrdId.values())) {
            if (reject.run != store.run()) {
                session.send(reject.repeat());
                keep(reject.clOrdId, reject.requestType, reject.text);
            }
        }
        question = new Question(Set.copyOf(byClOrdId.values()));
        session.send(new TestRequest(new TestReqID(question.id)));
    }

    /** After the store's commit, so that the file calls no reject sent that a crash could still take from the store. */
    void save() throws IOException {
        settleConfirmed();
        if (!isSaved) {
            Path draft = Files.write(
                    Path.of(file + ".draft"),
                    byClOrdId.values().stream().map(Reject::line).toList());
            try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                channel.force(false);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            store.syncFolder();
            isSaved = true;
        }
    }

    private void keep(String clOrdId, String requestType, String text) {
        byClOrdId.put(clOrdId, new Reject(clOrdId, requestType, text, store.run()));
        isSaved = false;
    }

    private void settleConfirmed() {
        if (question != null && question.isAnswered) {
            isSaved &= !byClOrdId.values().removeAll(question.rejects);
            question = null;
        }
    }

    private static String clOrdIdOf(Message request) {
        return request.getOptionalString(ClOrdID.FIELD).orElse("");
    }
}
