package io.kestrel.archive.cold;

import io.kestrel.archive.cold.HistoryObject.State;
import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checks each word of a history that has no checksum against the store's segments, which have. A jump's position is in the name of
 * its segment. Its offset is the start of a batch, which states the count of messages before it. The surviving log ends with the
 * last batch of the recorded epoch.
 */
final class BareHistoryCheck {
    private final Store store;
    private final Geometry geometry;
    private final History history;
    private final StoredHistories histories;
    private final ColdReader cold;
    private final UnsafeBuffer stride;

    private boolean isContradicted;
    private boolean lacksEvidence;

    BareHistoryCheck(Store store, Geometry geometry, Memory memory, History history) {
        this.store = store;
        this.geometry = geometry;
        this.history = history;
        this.histories = new StoredHistories(store, geometry, memory);
        this.cold = HistoryStore.reader(store, geometry, memory, history);
        this.stride = memory.allocate(geometry.strideBytes());
    }

    /** Returns {@link State#BARE} if a segment that the check needs has expired, or was never uploaded. */
    State run() {
        if (!isWellFormed()) {
            return State.DAMAGED;
        }
        for (History.Jump jump : history.jumps()) {
            long segment = geometry.segmentStart(jump.offset());
            boolean wasRead = checkBatchAt(
                    jump.offset(),
                    batch -> batch.position() == jump.offset() && batch.messagesBefore() == jump.messages());
            isContradicted |= !wasRead && isStoredUnderAnotherName(segment);
            // A segment is named only for the last jump in it.
            lacksEvidence |= history.idAt(segment + geometry.segmentBytes() - 1) != jump.position();
        }
        if (history.end() > 0) {
            checkBatchAt(history.end() - 1, batch -> batch.end() == history.end() && batch.epoch() == history.epoch());
        }
        checkBatchAt(history.end(), batch -> batch.epoch() > history.epoch());
        return isContradicted ? State.DAMAGED : lacksEvidence ? State.BARE : State.SOUND;
    }

    /** Jumps go forward, by whole segments, and lie within the surviving log. */
    private boolean isWellFormed() {
        long offset = -1;
        long shift = 0;
        for (History.Jump jump : history.jumps()) {
            long nextShift = jump.position() - jump.offset();
            if (jump.offset() <= offset || nextShift <= shift || nextShift % geometry.segmentBytes() != 0) {
                return false;
            }
            offset = jump.offset();
            shift = nextShift;
        }
        return offset <= history.end() && (history.end() == 0) == (history.epoch() == 0);
    }

    /** Tests the batch that holds the byte at that offset. Returns whether it could be read. */
    private boolean checkBatchAt(long offset, Predicate<Batch> expected) {
        if (!cold.read(geometry.strideStart(offset), stride)) {
            lacksEvidence = true;
            return false;
        }
        isContradicted |= !expected.test(new Batch().wrapHolding(stride, offset));
        return true;
    }

    /**
     * A host that was given up may have uploaded the segment under the earlier history's name. So another name contradicts the
     * record only if some later history has uploaded from there on.
     */
    private boolean isStoredUnderAnotherName(long segment) {
        return cold.nextListed(segment) != segment
                && HistoryStore.namesAfter(store, Index.stem(segment))
                        .takeWhile(name -> name.startsWith(Index.stem(segment)))
                        .anyMatch(name -> name.endsWith(".index"))
                && histories.firstOfHistoryAfter(history.idAt(segment - 1), segment) != null;
    }
}
