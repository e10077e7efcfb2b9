package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.log.History;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The format of the record of a history: its words and their CRC32C, twice over. After a loss of every disk, nothing else
 * says at which positions the stored messages were acknowledged.
 *
 * @param history null if the record is missing or damaged beyond use
 */
public record HistoryObject(History history, State state) {
    public static final int MAX_BYTES = 2 * (History.MAX_BYTES + Integer.BYTES);

    /** How far a record can be believed, from least to most. */
    public enum State {
        MISSING,
        DAMAGED,
        /** Only the words, with no checksum, as releases before 6fb37ca6 wrote them. See {@link BareHistoryCheck}. */
        BARE,
        ONE_COPY_SOUND,
        SOUND
    }

    /** @param length as {@link Store#get} returned it */
    public static HistoryObject read(UnsafeBuffer buffer, int length) {
        if (length == Store.MISSING) {
            return new HistoryObject(null, State.MISSING);
        }
        int half = length / 2;
        History first = words(buffer, 0, new Checksum().checkedBytes(buffer, 0, half));
        History second = words(buffer, half, new Checksum().checkedBytes(buffer, half, half));
        if (first != null || second != null) {
            boolean areBothSound = first != null && first.equals(second);
            return new HistoryObject(first != null ? first : second, areBothSound ? State.SOUND : State.ONE_COPY_SOUND);
        }
        History bare = words(buffer, 0, length);
        return new HistoryObject(bare, bare == null ? State.DAMAGED : State.BARE);
    }

    /** Returns the record's length. */
    public static int write(History history, UnsafeBuffer buffer) {
        int length = 0;
        for (int copy = 0; copy < 2; copy++) {
            history.write(buffer, length);
            length += new Checksum().append(buffer, length, history.bytes());
        }
        return length;
    }

    /** The history if a checksum vouches for it; otherwise null. */
    public History checked() {
        return state == State.BARE ? null : history;
    }

    private static History words(UnsafeBuffer buffer, int at, int bytes) {
        History found = History.read(buffer, at, bytes);
        return found != null && found.id() != 0 && found.bytes() == bytes ? found : null;
    }
}
