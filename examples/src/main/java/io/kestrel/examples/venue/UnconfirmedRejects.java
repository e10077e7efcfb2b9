package io.kestrel.examples.venue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.PossDupFlag;
import quickfix.field.RefSeqNum;
import quickfix.field.TestReqID;
import quickfix.fix44.TestRequest;

/**
 * Sees that a malformed order or cancel is answered, although a reset may discard a Reject that never arrived.
 *
 * <p>Such a request is kept, in a file too, until the counterparty answers a later TestRequest. Before a reset, that answer confirms the Reject. After one, the
 * request is {@linkplain FixOrderEntry#rejectInStream rejected in the stream}, and so gets a report like any other. Waiting for the answer lets a counterparty that did
 * get the Reject send the mended order first, as it logs on.
 *
 * <p>It is for the session's thread.
 */
final class UnconfirmedRejects {
    private static final String QUESTION = "rejects-";

    private record Published(FixRequest request, CompletableFuture<?> sequenced) {}

    private final Path file;
    private final GroupCommitStore store;
    private final FixOrderEntry entry;

    /** By MsgSeqNum, what QuickFIX/J may yet reject. A message waits there while an earlier one is missing. */
    private final NavigableMap<Integer, String> uncounted = new TreeMap<>();

    private final Queue<FixRequest> unconfirmed = new ArrayDeque<>();
    private final Queue<Published> published = new ArrayDeque<>();

    private long questions;

    /** How many of the unconfirmed requests the open question covers; 0 if there is none. */
    private int asked;

    private boolean isSaved = true;

    UnconfirmedRejects(Path file, GroupCommitStore store, FixOrderEntry entry) throws IOException {
        this.file = file;
        this.store = store;
        this.entry = entry;
        if (Files.exists(file)) {
            Files.readAllLines(file).forEach(note -> FixRequest.parse(note).ifPresent(unconfirmed::add));
        }
    }

    /** Before QuickFIX/J is given the message. */
    void onArrival(int number, String message) {
        uncounted.headMap(store.getNextTargetMsgSeqNum()).clear();
        uncounted.put(number, message);
    }

    /** Takes any message that the session sends. Only a Reject or a BusinessMessageReject has a RefSeqNum. */
    void onSent(Message message) {
        if (!message.getHeader().isSetField(PossDupFlag.FIELD)) {
            Optional<FixRequest> request = message.getOptionalString(RefSeqNum.FIELD)
                    .filter(number -> number.matches("\\d{1,9}"))
                    .map(Integer::valueOf)
                    .filter(uncounted::containsKey)
                    .flatMap(number -> FixRequest.ofMalformed(uncounted.remove(number), number, store.run()));
            request.ifPresent(unconfirmed::add);
            isSaved &= request.isEmpty();
        }
    }

    /** While the counterparty is there to answer. */
    void ask(Session session) {
        if (asked == 0 && !unconfirmed.isEmpty()) {
            asked = unconfirmed.size();
            session.send(new TestRequest(new TestReqID(QUESTION + ++questions)));
        }
    }

    /** As {@link FixOutbox#askAgain}. */
    void askAgain() {
        asked = 0;
    }

    /** Takes a Heartbeat's TestReqID, after every message that was sent before it. */
    void onHeartbeat(String testReqId) {
        for (; asked > 0 && testReqId.equals(QUESTION + questions); asked--) {
            FixRequest request = unconfirmed.remove();
            if (request.run() != store.run()) {
                published.add(new Published(request, entry.rejectInStream(request)));
            }
            isSaved = false;
        }
    }

    /** Before the store's commit. A request that the file still lists after a crash is not published twice, as its ClOrdID has been used. */
    void save() throws IOException {
        if (published.removeIf(it -> it.sequenced.isDone()) || !isSaved) {
            Path draft = file.resolveSibling(file.getFileName() + ".draft");
            Files.write(
                    draft,
                    Stream.concat(published.stream().map(Published::request), unconfirmed.stream())
                            .map(FixRequest::note)
                            .toList(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.DSYNC);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            store.syncFolder();
            isSaved = true;
        }
    }
}
