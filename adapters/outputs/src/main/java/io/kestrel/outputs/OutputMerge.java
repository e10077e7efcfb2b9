package io.kestrel.outputs;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.service.EarlyOutputs;
import io.kestrel.service.Output;
import java.util.Optional;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler.Action;

/**
 * Merges a service's early and logged outputs by their numbers. The handler gets {@code taken + 1} from whichever source has it first, and each output in
 * {@code (logged, taken]} waits to be compared. The state moves on before each call of the handler, which may throw or ask for a bookmark.
 */
final class OutputMerge {
    private final int client;
    private final Unconfirmed unconfirmed = new Unconfirmed();
    private final OutputView view = new OutputView();

    /** The number of the last message that was read from the log; 0 before the first, which alone can say where the numbers start. */
    private long read;

    private long taken;
    private long logged;
    private long loggedPosition;
    private long loggedTimeNs;

    /** The bookmark of a resume, until the log has shown all that it covers. Only their checksum is known of those outputs. */
    private OutputBookmark inherited;

    private long inheritedSum;
    private long inheritedSinceNs;

    OutputMerge(int client) {
        this.client = client;
    }

    void resumeAfter(OutputBookmark bookmark, long nowNs) {
        inherited = bookmark;
        inheritedSinceNs = nowNs;
        taken = bookmark.number();
        logged = bookmark.logged();
        loggedPosition = bookmark.loggedPosition();
        view.origin = bookmark.origin();
    }

    /** Null until it is known. */
    EarlyOutputs.Origin origin() {
        return view.origin;
    }

    void setOrigin(EarlyOutputs.Origin origin) {
        view.origin = origin;
    }

    long taken() {
        return taken;
    }

    long logged() {
        return logged;
    }

    /** For how long the oldest early output has waited for the log; 0 if none waits. */
    long waitNs(long nowNs) {
        if (logged == taken) {
            return 0;
        }
        return nowNs - (inherited != null ? inheritedSinceNs : unconfirmed.oldestNs());
    }

    /** The checksum covers the last logged output's timestamp too, which a stream that was rolled back would not repeat. */
    Optional<OutputBookmark> bookmark(long streamId) {
        if (logged == 0) {
            return Optional.empty();
        }
        return Optional.of(
                inherited == null
                        ? bookmark(streamId, loggedTimeNs)
                        : bookmark(inherited.streamId(), inherited.checksum()));
    }

    /** Hands over what is new in one of the {@link Inlet}'s runs, unless the log must first supply what comes before it. */
    Action onRun(MutableDirectBuffer buffer, int run, int bytes, long nowNs, OutputReader.Handler handler) {
        if (!Inlet.isFrom(view.origin, buffer, run)) {
            return Action.CONTINUE;
        }
        long number = buffer.getLong(run + Inlet.FIRST_NUMBER);
        if (read == 0 || number > taken + 1 || unconfirmed.isFull()) {
            return Action.ABORT;
        }
        for (int entry = run + Inlet.ENTRIES; entry < run + bytes; entry += Entry.bytes(buffer, entry), number++) {
            if (number > taken) {
                unconfirmed.add(number, buffer, entry, nowNs);
                taken = number;
                handler.onOutput(view.wrap(
                        number,
                        OutputView.EARLY,
                        buffer.getLong(entry + Entry.TOPIC),
                        buffer,
                        entry + Entry.MESSAGE,
                        buffer.getInt(entry + Entry.LENGTH)));
            }
        }
        return Action.CONTINUE;
    }

    /** Returns why the reader must end, or null. */
    KestrelException onLogged(Message message, OutputReader.Handler handler) {
        long number = message.seq();
        if (read == 0 && inherited != null && number != logged) {
            return mismatchFrom(logged);
        }
        if ((read != 0 && number != read + 1) || message.length() < Output.TRAILER_BYTES) {
            return new KestrelException("Message " + number + " of client " + client
                    + " is not a service's next output; give the service a client ID that nothing else uses.");
        }
        read = number;
        if (inherited != null) {
            return checkInherited(message);
        }
        boolean isNew = number > taken;
        if (!isNew && !unconfirmed.confirm(message)) {
            return mismatchFrom(number);
        }
        noteLogged(message);
        view.wrap(number, message.position(), message.topic(), message.buffer(), message.offset(), message.length());
        if (isNew) {
            taken = number;
            handler.onOutput(view);
        } else {
            handler.onLogged(view);
        }
        return null;
    }

    private KestrelException checkInherited(Message message) {
        inheritedSum += read == logged ? message.timeNs() : Unconfirmed.termOf(message);
        if (read == inherited.number()) {
            if (inheritedSum != inherited.checksum()) {
                return mismatchFrom(logged);
            }
            inherited = null;
            noteLogged(message);
        }
        return null;
    }

    private void noteLogged(Message message) {
        logged = message.seq();
        loggedPosition = message.position();
        loggedTimeNs = message.timeNs();
    }

    private OutputBookmark bookmark(long streamId, long checksum) {
        return new OutputBookmark(
                view.origin, taken, logged, streamId, loggedPosition, checksum + unconfirmed.checksum());
    }

    private OutputMismatchException mismatchFrom(long number) {
        return new OutputMismatchException(client, number, taken);
    }
}
