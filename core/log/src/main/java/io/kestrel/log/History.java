package io.kestrel.log;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The losses that an operator has accepted, and the jumps that they left in the stream's positions.
 *
 * <p>The log itself has no gaps: after a loss it goes on from where the longest copy ended. A client may still hold a
 * position from the lost part, so from there on clients are shown the log's <i>offsets</i> plus a large shift, and
 * message numbers plus the same. Inside nodes and relays every position is an offset. Until a loss is accepted, the two
 * are equal.
 *
 * @param epoch that of the surviving log's last batch, at the latest loss
 * @param end where that log ended
 */
public record History(List<Jump> jumps, int epoch, long end) {
    /** That of a cluster that has never lost anything. */
    public static final History ORIGINAL = new History(List.of(), 0, 0);

    /** What a position or number that was lost translates to. */
    public static final long LOST = Long.MIN_VALUE;

    /** So that a history fits in a sector, beside the ballot, and in the smallest datagram. */
    public static final int MAX_JUMPS = 12;

    public static final int MAX_WORDS = 2 + 3 * MAX_JUMPS;
    public static final int MAX_BYTES = MAX_WORDS * Long.BYTES;

    /**
     * @param offset how far the surviving log was known to be committed. Its tail is shifted too, as the lost majority may
     *     have committed other messages there.
     * @param messages how many it held before that
     * @param position what clients call that offset from then on
     */
    public record Jump(long offset, long messages, long position) {
        long shift() {
            return position - offset;
        }

        /** The number that clients see for the first message after it. */
        public long firstNumber() {
            return messages + shift() + 1;
        }
    }

    public History {
        jumps = List.copyOf(jumps);
    }

    /** The position at which it starts. A later history has a higher one. */
    public long id() {
        return jumps.isEmpty() ? 0 : jumps.getLast().position;
    }

    /** Whether this is the history with that ID, or has kept a part of it. A higher ID alone does not show that. */
    public boolean continues(long historyId) {
        return historyId == 0 || jumps.stream().anyMatch(jump -> jump.position == historyId);
    }

    /** The offset at which it starts. */
    public long start() {
        return jumps.isEmpty() ? 0 : jumps.getLast().offset;
    }

    /** The offset from which a log of that earlier history may hold other bytes than one of this: the first jump that only one has. */
    public long startAfter(History earlier) {
        return Stream.concat(jumps.stream(), earlier.jumps.stream())
                .filter(jump -> !jumps.contains(jump) || !earlier.jumps.contains(jump))
                .mapToLong(Jump::offset)
                .min()
                .orElse(start());
    }

    /**
     * The offset up to which a log of that earlier history, which ends in that epoch, holds nothing that this one gave up. A log
     * of the founder's own history and epoch is a part of the founder's as far as that went.
     */
    public long sharedEnd(History earlier, int lastEpoch) {
        boolean wasFoundedFrom =
                !jumps.isEmpty() && jumps.subList(0, jumps.size() - 1).equals(earlier.jumps);
        return wasFoundedFrom && lastEpoch == epoch ? end : startAfter(earlier);
    }

    /** Whether a log that is committed that far holds something of this history. Until then it may come to nothing. */
    public boolean isBegunBy(long commit) {
        return jumps.isEmpty() || commit > end;
    }

    /** The number that clients see for its first message. */
    public long firstNumber() {
        return jumps.isEmpty() ? 1 : jumps.getLast().firstNumber();
    }

    /** The history that follows this one. Earlier jumps that lay in the lost part are lost with it. */
    public History then(Jump jump, int lastEpoch, long logEnd) {
        List<Jump> kept = new ArrayList<>(jumps);
        kept.removeIf(earlier -> earlier.offset >= jump.offset);
        kept.add(jump);
        return new History(kept, lastEpoch, logEnd);
    }

    /** The ID of the history in which the byte at that offset was written. */
    public long idAt(long offset) {
        Jump jump = jumpAt(offset);
        return jump == null ? 0 : jump.position;
    }

    /** What to add to the offsets and message numbers of the batch that starts there. */
    public long shiftAt(long offset) {
        Jump jump = jumpAt(offset);
        return jump == null ? 0 : jump.shift();
    }

    public long positionOf(long offset) {
        return offset + shiftAt(offset);
    }

    /** The offset that a client's position stands for, or {@link #LOST}. */
    public long offsetOf(long position) {
        long shift = 0;
        for (Jump jump : jumps) {
            if (position < jump.position) {
                return position - shift <= jump.offset ? position - shift : LOST;
            }
            shift = jump.shift();
        }
        return position - shift;
    }

    /** The place among the log's messages that a client's message number stands for, or {@link #LOST}. */
    public long countOf(long number) {
        long shift = 0;
        for (Jump jump : jumps) {
            if (number <= jump.messages + jump.shift()) {
                return number - shift <= jump.messages ? number - shift : LOST;
            }
            shift = jump.shift();
        }
        return number - shift;
    }

    /** Where the stream goes on after a client's position or message number that was lost. There must have been a loss. */
    public Jump jumpAfter(From lost) {
        return jumps.stream()
                .filter(jump -> lost.value() <= (lost.kind() == From.Kind.NUMBER ? jump.firstNumber() : jump.position))
                .findFirst()
                .orElse(jumps.getLast());
    }

    /** As words for a file; there are always {@link #MAX_WORDS}. */
    public long[] toWords() {
        long[] words = new long[MAX_WORDS];
        words[0] = (long) epoch << Integer.SIZE | jumps.size();
        words[1] = end;
        for (int i = 0; i < jumps.size(); i++) {
            words[2 + 3 * i] = jumps.get(i).offset;
            words[3 + 3 * i] = jumps.get(i).messages;
            words[4 + 3 * i] = jumps.get(i).position;
        }
        return words;
    }

    /** The reverse of {@link #toWords}; null if the words are no history. */
    public static History fromWords(long[] words) {
        int count = words.length == 0 ? 0 : (int) words[0];
        if (count == 0) {
            return ORIGINAL;
        }
        if (count < 0 || count > MAX_JUMPS || words.length < 2 + 3 * count) {
            return null;
        }
        List<Jump> jumps = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            jumps.add(new Jump(words[2 + 3 * i], words[3 + 3 * i], words[4 + 3 * i]));
        }
        return new History(jumps, (int) (words[0] >>> Integer.SIZE), words[1]);
    }

    /** How much {@link #write} writes: nothing for the original history. */
    public int bytes() {
        return jumps.isEmpty() ? 0 : (2 + 3 * jumps.size()) * Long.BYTES;
    }

    public void write(MutableDirectBuffer buffer, int at) {
        long[] words = jumps.isEmpty() ? null : toWords();
        for (int i = 0; i < bytes() / Long.BYTES; i++) {
            buffer.putLong(at + i * Long.BYTES, words[i]);
        }
    }

    /** The reverse of {@link #write}; null if the bytes are no history. */
    public static History read(DirectBuffer buffer, int at, int bytes) {
        if (bytes < Long.BYTES) {
            return ORIGINAL;
        }
        long[] words = new long[Math.min(MAX_WORDS, bytes / Long.BYTES)];
        for (int i = 0; i < words.length; i++) {
            words[i] = buffer.getLong(at + i * Long.BYTES);
        }
        return fromWords(words);
    }

    private Jump jumpAt(long offset) {
        for (int i = jumps.size() - 1; i >= 0; i--) {
            if (jumps.get(i).offset <= offset) {
                return jumps.get(i);
            }
        }
        return null;
    }
}
