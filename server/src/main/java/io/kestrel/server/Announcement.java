package io.kestrel.server;

import io.kestrel.archive.Cut;
import io.kestrel.archive.Fields;
import io.kestrel.archive.RecordType;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a node tells its peers of itself, whether or not there is a leader.
 *
 * @param nonce drawn when the node starts, and again whenever it has had a leader
 * @param knownEnd how far it has evidence that the stream once reached
 * @param cut where its log breaks off, if its disk says that more was committed
 * @param acceptsLoss it was started with {@code --accept-loss}, and that is not settled yet
 * @param founding how its history began, if it was there
 * @param stored where the cold tier ends, if it has the flag and its own log lacks some of that; otherwise empty
 * @param owesForkCheck it has yet to compare its committed log with the cold tier: see {@link ForkCheck}
 * @param highestHistory if it has the flag, the highest ID of any history that the cold tier or the operator has a record of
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
        LogEnd stored,
        boolean owesForkCheck,
        long highestHistory) {

    /**
     * @param founders by node, the nonce of each that was present when the loss was accepted, or 0
     * @param fromStore the history starts from the cold tier's copy, of which the founders' logs may be no prefix
     */
    record Founding(List<Long> founders, boolean fromStore) {
        static final Founding UNSEEN = new Founding(List.of(), false);

        /** The file {@code founders}. It counts only while the node is in the history that it names. */
        record Saved(long history, Founding founding) {
            static final RecordType<Saved> TYPE = new RecordType<>("founders", Saved::read, Saved::write);

            private static Saved read(Fields in) {
                long history = in.nextLong();
                boolean fromStore = in.nextLong() != 0;
                List<Long> founders = Stream.generate(in::nextLong)
                        .limit(Admissions.MAX_NODES)
                        .toList();
                return new Saved(history, new Founding(founders, fromStore));
            }

            private void write(Fields out) {
                out.putLong(history).putLong(founding.fromStore ? 1 : 0);
                IntStream.range(0, Admissions.MAX_NODES).forEach(node -> out.putLong(founding.founder(node)));
            }
        }

        /** What was saved may be null, or of another history. */
        static Founding of(Saved saved, History history) {
            return saved == null || saved.history != history.id() ? UNSEEN : saved.founding;
        }

        long founder(int node) {
            return node < founders.size() ? founders.get(node) : 0;
        }
    }
}
