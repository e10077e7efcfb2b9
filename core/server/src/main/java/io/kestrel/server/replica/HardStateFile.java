package io.kestrel.server.replica;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Fields;
import io.kestrel.archive.HintFile;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.log.Memory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** The {@code ballot} file: whose folder this is, and the node's {@link HardState}. */
public final class HardStateFile {
    public static final String FILE = "ballot";
    public static final RecordType<Contents> TYPE = new RecordType<>(FILE, Contents::read, Contents::write);

    /** The ballot fills a sector, and has room only to say whether this file applies. */
    private static final RecordType<Long> UNREADABLE_END = RecordType.ofLong("unreadable-end");

    private static final long NEVER_REACHED = Long.MAX_VALUE;

    /**
     * What the file holds. The segment size and the number of members never change, and the state is durable before any peer hears
     * of it.
     *
     * @param isMigrating the folder's other files may still be of an older format: see {@link Migration}
     * @param founders the low half of the {@link Cluster#membersChecksum} with which the folder last ran; 0 if an earlier release wrote the file
     */
    public record Contents(int segmentBytes, int members, boolean isMigrating, HardState state, int founders) {
        public Contents with(HardState other) {
            return new Contents(segmentBytes, members, isMigrating, other, founders);
        }

        Contents migrated() {
            return new Contents(segmentBytes, members, false, state, founders);
        }

        private static Contents read(Fields in) {
            int segmentBytes = in.nextInt();
            int members = in.nextInt();
            boolean isMigrating = in.nextBoolean();
            DiskState disk = DiskState.of(in.nextInt());
            Ballot ballot = new Ballot(in.nextInt(), in.nextInt(), in.nextLong());
            long[] admissions = Arrays.copyOf(in.nextLongs(), Membership.SLOTS);
            History history = Objects.requireNonNullElse(History.fromWords(in.nextLongs()), History.ORIGINAL);
            LogEnd droppedLog = new LogEnd(in.nextInt(), in.nextLong());
            int founders = in.nextInt();
            HardState state = new HardState(
                    ballot,
                    CrashVector.from(node -> admissions[node]),
                    disk,
                    history,
                    droppedLog,
                    in.nextBoolean() ? NEVER_REACHED : 0);
            return new Contents(segmentBytes, members, isMigrating, state, founders);
        }

        private void write(Fields out) {
            out.putInt(segmentBytes)
                    .putInt(members)
                    .putBoolean(isMigrating)
                    .putInt(state.disk().ordinal())
                    .putInt(state.ballot().epoch())
                    .putInt(state.ballot().votedFor())
                    .putLong(state.ballot().votedIncarnation())
                    .putLongs(IntStream.range(0, Membership.SLOTS)
                            .mapToLong(state.admissions()::of)
                            .toArray())
                    .putLongs(state.history().toWords())
                    .putInt(state.droppedLog().epoch())
                    .putLong(state.droppedLog().position())
                    .putInt(founders)
                    .putBoolean(state.unreadableEnd() > 0);
        }
    }

    private final TwoSlotFile<Contents> slots;
    private final Cluster cluster;
    private final SmallFiles files;
    private final Contents found;
    private int founders;
    private boolean adoptsFounders;
    /** Null until it is needed, which few processes do. */
    private HintFile<Long> unreadableEnd;

    /** Throws, before it writes anything, if the folder is not that node's in that cluster. */
    public HardStateFile(Cluster cluster, SmallFiles files) {
        this.slots = files.open(TYPE);
        this.cluster = cluster;
        this.files = files;
        this.found = readOwn(cluster, files) == null ? null : withUnreadableEnd(slots.readAndRepair());
        this.founders = found == null || found.founders == 0 ? (int) cluster.membersChecksum() : found.founders;
    }

    /** For a tool that has no cluster file and changes nothing: the small files, in either format, of whichever node the ballot names. */
    public static SmallFiles inspect(Disk disk, Memory memory) {
        SmallFiles anonymous = FormatOne.orPresent(new SmallFiles(disk, memory, 0, Ballot.NOBODY), 0);
        return anonymous
                .open(TYPE)
                .writer()
                .map(owner -> FormatOne.orPresent(new SmallFiles(disk, memory, owner.clusterId(), owner.node()), 0))
                .orElse(anonymous);
    }

    /** Null if the file is missing or damaged. Throws if the folder is not that node's in that cluster, and changes nothing. */
    static Contents readOwn(Cluster cluster, SmallFiles files) {
        TwoSlotFile<Contents> file = files.open(TYPE);
        Contents contents = file.read();
        if (contents == null) {
            file.writer().ifPresent(writer -> requireSame(files.owner(), writer));
        } else {
            requireFit(cluster, contents);
        }
        return contents;
    }

    /** What the file held at the start; null if it was missing or damaged. */
    public HardState found() {
        return found == null ? null : found.state();
    }

    /**
     * A disk that may be current and comes from other founders
     * means either a founder's new address, or a snapshot of a cluster that still runs. Only in the first are the log's added members
     * this cluster's own, so this throws unless the cluster file lists them.
     *
     * @param logged the log's latest list, or null
     */
    void requireOwnMembers(DiskState disk, MemberList logged) {
        if (founders != (int) cluster.membersChecksum() && disk == DiskState.INTACT && logged != null) {
            List<String> unlisted = logged.members().stream()
                    .filter(member ->
                            !member.endpoint().isEmpty() && !member.endpoint().equals(cluster.endpoint(member.id())))
                    .map(member -> "\"" + member.id() + "=" + member.endpoint() + "\"")
                    .toList();
            if (!unlisted.isEmpty()) {
                throw new KestrelException(
                        "This folder last ran with other `nodes`, and its log names the members " + unlisted
                                + ", which may be another cluster's; for a drill or a restore, start with --from-backup. If a founder"
                                + " has a new address, list them under `added` instead.");
            }
        }
    }

    /** From the next save on, the folder is of the cluster file's founders, unless it has a mark that a later start may take back. */
    void adoptFounders() {
        adoptsFounders = true;
    }

    TwoSlotFile<?> file() {
        return slots;
    }

    public void save(HardState state) {
        if (adoptsFounders && state.disk() != DiskState.COPIED && state.unreadableEnd() == 0) {
            founders = (int) cluster.membersChecksum();
        }
        HardState saved = state.unreadableEnd() == 0 || recordUnreadableEnd(state.unreadableEnd())
                ? state
                : state.withUnreadableEnd(0);
        slots.write(new Contents(cluster.settings().segmentBytes(), cluster.size(), false, saved, founders));
    }

    private Contents withUnreadableEnd(Contents read) {
        return read == null || read.state().unreadableEnd() == 0
                ? read
                : read.with(read.state().withUnreadableEnd(unreadableEnd().get()));
    }

    /** Returns whether it is on disk. */
    private boolean recordUnreadableEnd(long position) {
        return unreadableEnd().get() == position || unreadableEnd().save(position);
    }

    private HintFile<Long> unreadableEnd() {
        unreadableEnd = unreadableEnd != null ? unreadableEnd : files.hintFile(UNREADABLE_END);
        return unreadableEnd;
    }

    private static void requireSame(SmallFiles.Owner own, SmallFiles.Owner writer) {
        if (!writer.equals(own)) {
            throw new KestrelException("The data folder belongs to "
                    + (writer.clusterId() != own.clusterId() ? "another cluster" : "node " + writer.node())
                    + "; leave it as it is, and pass this node's own, or a new one.");
        }
    }

    private static void requireFit(Cluster cluster, Contents contents) {
        if (contents.segmentBytes() != cluster.settings().segmentBytes()) {
            throw new KestrelException("The data folder has segments of " + contents.segmentBytes()
                    + " bytes; put that size back in the cluster file, as it cannot change."
                    + (contents.state().ballot().epoch() == 0
                            ? " If the other nodes have refused this one for that size, keep the folder aside and use a new one."
                            : ""));
        }
        if (contents.members() != cluster.size()) {
            throw new KestrelException("The data folder belongs to a cluster of " + contents.members()
                    + " members, but the cluster file lists " + cluster.size()
                    + "; put the old list back, as two lists could each elect a leader and lose messages.");
        }
    }
}
