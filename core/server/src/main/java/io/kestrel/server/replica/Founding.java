package io.kestrel.server.replica;

import io.kestrel.archive.Fields;
import io.kestrel.archive.RecordType;
import io.kestrel.consensus.Membership;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.retention.ExpiryChoice;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a history began after an accepted loss.
 *
 * @param founders by node, the nonce of each that was present when the loss was accepted, or 0
 * @param fromStore the history starts from the cold tier's copy, of which the founders' logs may be no prefix
 * @param members the list with which the history begins, if the operator named its voters; otherwise null
 */
public record Founding(List<Long> founders, boolean fromStore, MemberList members, ExpiryChoice expiry) {
    public static final Founding UNSEEN = new Founding(List.of(), false, null, ExpiryChoice.NONE);

    /** The file {@code founders}. It counts only while the node is in the history that it names. */
    public record Saved(long history, Founding founding) {
        static final RecordType<Saved> TYPE = new RecordType<>("founders", Saved::read, Saved::write);

        private static Saved read(Fields in) {
            long history = in.nextLong();
            boolean fromStore = in.nextLong() != 0;
            List<Long> founders =
                    Stream.generate(in::nextLong).limit(Membership.SLOTS).toList();
            MemberList members = MemberList.fromWords(in.nextLongs());
            ExpiryChoice expiry = new ExpiryChoice(in.nextLong(), in.nextBoolean());
            return new Saved(history, new Founding(founders, fromStore, members, expiry));
        }

        private void write(Fields out) {
            out.putLong(history).putLong(founding.fromStore ? 1 : 0);
            IntStream.range(0, Membership.SLOTS).forEach(node -> out.putLong(founding.founder(node)));
            out.putLongs(founding.members == null ? new long[0] : founding.members.toWords());
            out.putLong(founding.expiry.position()).putBoolean(founding.expiry.keeps());
        }
    }

    /** What was saved may be null, or of another history. */
    public static Founding of(Saved saved, History history) {
        return saved == null || saved.history != history.id() ? UNSEEN : saved.founding;
    }

    /** The set of slots that had no founder; empty if this node did not see the founding. */
    public int absent() {
        return IntStream.range(0, founders.size())
                .map(slot -> founder(slot) == 0 ? Membership.setOf(slot) : 0)
                .sum();
    }

    public long founder(int node) {
        return node < founders.size() ? founders.get(node) : 0;
    }
}
