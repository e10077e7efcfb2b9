package io.kestrel.server;

import io.kestrel.archive.Cut;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import java.util.Arrays;
import java.util.List;

/**
 * What a node tells its peers of itself, whether or not there is a leader.
 *
 * @param nonce drawn when the node starts, and again whenever it has had a leader
 * @param knownEnd how far it has evidence that the stream once reached
 * @param cut where its log breaks off, if its disk says that more was committed
 * @param acceptsLoss it was started with {@code --accept-loss}, and that is not settled yet
 * @param founding how its history began, if it was there
 * @param stored where the cold tier ends, if it has the flag and its own log lacks some of that; otherwise empty
 */
record Announcement(
        int node,
        long nonce,
        LogEnd log,
        LogEnd commit,
        long knownEnd,
        Cut cut,
        long wallTimeNs,
        DiskState disk,
        boolean standing,
        boolean hasLeader,
        boolean acceptsLoss,
        History history,
        Founding founding,
        LogEnd stored) {

    /**
     * @param founders by node, the nonce of each that was present when the loss was accepted, or 0
     * @param fromStore the history starts from the cold tier's copy, of which the founders' logs may be no prefix
     */
    record Founding(List<Long> founders, boolean fromStore) {
        static final Founding UNSEEN = new Founding(List.of(), false);

        /** The history's ID, the flag and the founders. */
        static final int WORDS = 2 + Admissions.MAX_NODES;

        /** The words may be null, or of another history. */
        static Founding fromWords(long[] words, History history) {
            return words == null || words[0] != history.id()
                    ? UNSEEN
                    : new Founding(Arrays.stream(words, 2, WORDS).boxed().toList(), words[1] != 0);
        }

        long[] toWords(History history) {
            long[] words = new long[WORDS];
            Arrays.setAll(words, i -> i == 0 ? history.id() : i == 1 ? (fromStore ? 1 : 0) : founder(i - 2));
            return words;
        }

        long founder(int node) {
            return node < founders.size() ? founders.get(node) : 0;
        }
    }
}
