package io.kestrel.sim.check;

import io.kestrel.log.Frame;
import io.kestrel.log.MemberList;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The one true stream. It grows only when somebody claims that more is committed, and then only by batches that a
 * majority of disks hold, synced, at that very moment. It never shrinks, so whatever is lost or moved shows.
 */
public final class Chronicle {
    private static final int START_IN_EXPIRY_RECORD = 2 * Long.BYTES;

    /** By node ID. */
    private final Map<Integer, Holder> disks;

    private final VoterLists lists;
    private final Vault vault;
    private final Clocks clocks;
    private final int segmentBytes;
    private final LongUnaryOperator keptFrom;
    private final List<StoredBatch> batches = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final Int2ObjectHashMap<List<Entry>> byClient = new Int2ObjectHashMap<>();
    private final Map<Long, Long> revocations = new HashMap<>();
    private final Events events = new Events();
    private final ShutOuts shutOuts = new ShutOuts();
    private final Fences fences = new Fences(this);
    private final Ages ages;
    private long loggedStart;
    private LongSupplier owedFrom = () -> Long.MAX_VALUE;
    private Consumer<Entry> listener = entry -> {};

    /** @param keptFrom given the stream's end, the position from which the settings let nothing expire */
    public Chronicle(
            Map<Integer, Holder> disks,
            VoterLists lists,
            Vault vault,
            Clocks clocks,
            int segmentBytes,
            LongUnaryOperator keptFrom) {
        this.disks = disks;
        this.lists = lists;
        this.vault = vault;
        this.clocks = clocks;
        this.segmentBytes = segmentBytes;
        this.keptFrom = keptFrom;
        this.ages = new Ages(segmentBytes);
    }

    public long end() {
        return batches.isEmpty() ? 0 : batches.getLast().end();
    }

    public Events events() {
        return events;
    }

    /** The position of that key's first revocation, or else the greatest number. */
    public long revokedAt(long keyId) {
        return revocations.getOrDefault(keyId, Long.MAX_VALUE);
    }

    /** The last batch's timestamp. */
    public long timeNs() {
        return batches.isEmpty() ? 0 : batches.getLast().timeNs();
    }

    public List<Entry> entries() {
        return entries;
    }

    /** One client's messages, by sequence number less one. */
    public List<Entry> entries(int client) {
        return byClient.computeIfAbsent(client, absent -> new ArrayList<>());
    }

    public Ages ages() {
        return ages;
    }

    /** Gives what some member must still keep, for its budget or for the messages' age. */
    public void setOwedFrom(LongSupplier position) {
        owedFrom = position;
    }

    public boolean hasLoggedStartPassedWhatIsOwed() {
        return loggedStart > owedFrom();
    }

    /** Nobody may be told that anything from here on has expired. */
    long owedFrom() {
        return Math.min(keptFrom(), owedFrom.getAsLong());
    }

    /** No node may have let go of anything from here on. */
    public long keptFrom() {
        return keptFrom.applyAsLong(end());
    }

    /** Somebody says that everything before that position is committed. */
    public void claim(long position, Object who) {
        while (end() < position) {
            extend(who);
        }
    }

    /** Somebody says that this number is committed. */
    public Entry claim(int client, long seq, Object who) {
        while (entries(client).size() < seq) {
            extend(who);
        }
        return entries(client).get((int) seq - 1);
    }

    /** So many of that client's twins have been told that they are shut out, which must be committed. */
    void claimShutOuts(int client, long count, Object who) {
        claimUntil(() -> shutOuts.count(client) >= count, who);
    }

    /** Somebody says that the committed stream makes that true. */
    public void claimUntil(BooleanSupplier isShown, Object who) {
        while (!isShown.getAsBoolean()) {
            extend(who);
        }
    }

    /** Checks that the newest batch, and one other that must be kept, are still on a majority. */
    public void audit(RandomGenerator random) {
        int first = firstBatchFrom(keptFrom());
        if (first < batches.size()) {
            requireMajority(batches.getLast());
            requireMajority(batches.get(random.nextInt(first, batches.size())));
        }
    }

    /** Whether the disk has the right hash for all the segments that are full. */
    public boolean isSealedOn(Holder holder) {
        return vault.isSealedOn(holder.folder(), batches);
    }

    /** Whether every store has a sound copy of the segment with that position. */
    public boolean isInEveryStore(long position) {
        long segment = position - position % segmentBytes;
        return segment < end() && vault.holdsInEveryStore(batches.get(firstBatchFrom(segment)));
    }

    /** Whether every store has pieces with the unfinished segment up to that end. They may go once the segment is full, so then this is true. */
    public boolean isTailStored(long tailEnd) {
        long segment = end() - end() % segmentBytes;
        return tailEnd <= segment
                || batches.subList(firstBatchFrom(segment), batches.size()).stream()
                        .takeWhile(batch -> batch.end() <= tailEnd)
                        .allMatch(vault::hasPieceInEveryStore);
    }

    /** Whether no store lacks a sound copy of any full segment that must be kept. */
    public boolean isMirrored() {
        return LongStream.iterate(
                        end() - end() % segmentBytes - segmentBytes, at -> at >= keptFrom(), at -> at - segmentBytes)
                .allMatch(this::isInEveryStore);
    }

    /** Whether the cold tier has every full segment that must be kept. It is polled, so it starts with the likeliest gap. */
    public boolean isOffloaded() {
        return batches
                .subList(firstBatchFrom(keptFrom()), firstBatchFrom(end() - end() % segmentBytes))
                .reversed()
                .stream()
                .allMatch(vault::holds);
    }

    /** The first position before {@code to} that the disk lacks, or -1. Before {@code oldest}, the cold tier will do. */
    public long firstLacking(Holder holder, long oldest, long to) {
        for (int i = firstBatchFrom(Math.min(oldest, keptFrom()));
                i < batches.size() && batches.get(i).position() < to;
                i++) {
            boolean cold = batches.get(i).position() < oldest && vault.holds(batches.get(i));
            if (!cold && !batches.get(i).isIn(holder.folder())) {
                return batches.get(i).position();
            }
        }
        return -1;
    }

    /**
     * Whether the node's log, as its present process has it, reaches that batch's end. What an earlier disk held does
     * not count. The batch itself may be missing only from a log that goes on past it.
     */
    public boolean reaches(Holder holder, long end) {
        if (end <= keptFrom()) {
            return true;
        }
        int next = firstBatchFrom(end);
        StoredBatch batch = batches.get(next - 1);
        if (holder.holdsInThisLife(batch)) {
            return true;
        }
        StoredBatch own = StoredBatch.read(holder.folder(), segmentBytes, end);
        boolean goesOn = batches.subList(next, batches.size()).stream().anyMatch(holder::holdsInThisLife);
        boolean joins = own != null && own.previousCrc() == batch.crc();
        return (goesOn && vault.holds(batch)) || ((goesOn || joins) && holder.holdsOrWasRobbedOf(batch));
    }

    /**
     * A node says that it has synced the committed stream up to {@code end}, so its own bytes there must be the true
     * ones. A segment's start shows nothing, as a log may begin there.
     */
    public void requireOn(Holder holder, long oldest, long end, Object who) {
        if (end > oldest && end % segmentBytes != 0) {
            StoredBatch batch = batches.get(firstBatchFrom(end) - 1);
            if (batch.end() != end || !holder.holdsInThisLife(batch)) {
                throw new Violation("%s calls its log committed up to %d, but has other bytes there", who, end);
            }
        }
    }

    void onEntry(Consumer<Entry> newListener) {
        listener = newListener;
    }

    /** The index of the first entry for which something that never turns false again is true. */
    int firstEntry(Predicate<Entry> isReached) {
        return first(entries, isReached);
    }

    /** The batch that holds that position, or null. */
    StoredBatch batchAt(long position) {
        return position >= 0 && position < end() ? batches.get(firstBatchFrom(position + 1) - 1) : null;
    }

    /** Where the first batch of a later epoch starts; there must be one. */
    long endOfEpochAt(long position) {
        int epoch = batchAt(position).epoch();
        return batches.get(first(batches, batch -> batch.epoch() > epoch)).position();
    }

    private int firstBatchFrom(long position) {
        return first(batches, batch -> batch.position() >= position);
    }

    private static <T> int first(List<T> sorted, Predicate<T> isReached) {
        int low = 0;
        int high = sorted.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isReached.test(sorted.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private void extend(Object who) {
        for (Holder holder : disks.values()) {
            StoredBatch batch = next(holder.folder());
            if (batch != null && isOnMajority(batch, false)) {
                append(batch);
                return;
            }
        }
        List<Folder> folders = new ArrayList<>();
        disks.values().forEach(holder -> folders.add(holder.folder()));
        disks.values().forEach(holder -> folders.addAll(holder.beforeDamage()));
        folders.removeIf(folder -> !hasHadMajority(next(folder)));
        if (folders.isEmpty()) {
            throw new Violation(
                    "%s took position %d for committed, but no majority has synced a batch there", who, end());
        }
        // Only damage lets two batches at one position both have had a majority. As in Raft, the one that counts is in
        // the log that has the latest epoch on a majority, whatever its own epoch.
        boolean differ = folders.stream()
                        .mapToInt(folder -> next(folder).crc())
                        .distinct()
                        .count()
                > 1;
        append(next(
                differ
                        ? Collections.max(folders, Comparator.comparingInt(this::latestEpochOnMajority))
                        : folders.getFirst()));
    }

    private boolean hasHadMajority(StoredBatch batch) {
        return batch != null && isOnMajority(batch, true);
    }

    private int latestEpochOnMajority(Folder folder) {
        StoredBatch batch = next(folder);
        while (true) {
            StoredBatch after = StoredBatch.read(folder, segmentBytes, batch.end());
            if (!hasHadMajority(after) || after.previousCrc() != batch.crc()) {
                return batch.epoch();
            }
            batch = after;
        }
    }

    private StoredBatch next(Folder folder) {
        StoredBatch batch = StoredBatch.read(folder, segmentBytes, end());
        boolean joins = batch != null
                && (batches.isEmpty()
                        || batch.previousCrc() == batches.getLast().crc());
        return joins ? batch : null;
    }

    private void append(StoredBatch batch) {
        StoredBatch last = batches.isEmpty() ? batch : batches.getLast();
        if (batch.timeNs() < last.timeNs() || batch.epoch() < last.epoch()) {
            throw new Violation("the time or the epoch goes back at position %d", batch.position());
        }
        clocks.requireReached(batch.timeNs(), batch.position());
        if (batch.messagesBefore() != entries.size()) {
            throw new Violation("the batch at %d miscounts the messages before it", batch.position());
        }
        batches.add(batch);
        for (StoredBatch.Frame frame : batch.frames()) {
            shutOuts.onFrame(frame);
            events.onFrame(frame, batch.timeNs());
            if (frame.isMessage()) {
                long number = entries.size() + 1L;
                append(new Entry(
                        frame.position(),
                        number,
                        batch.timeNs(),
                        frame.client(),
                        frame.seq(),
                        frame.topic(),
                        frame.payload()));
            } else {
                fences.onRecord(frame);
            }
            if (frame.type() == Frame.REVOCATION) {
                revocations.putIfAbsent(frame.seq(), frame.position());
            }
            if (frame.type() == Frame.EXPIRY) {
                loggedStart = new UnsafeBuffer(frame.payload()).getLong(START_IN_EXPIRY_RECORD);
            }
            if (frame.type() == Frame.MEMBERS) {
                onMembers(MemberList.read(new UnsafeBuffer(frame.payload()), 0, frame.payload().length), batch);
            }
        }
    }

    private void append(Entry entry) {
        List<Entry> ofClient = entries(entry.client());
        if (entry.seq() != ofClient.size() + 1) {
            throw new Violation("%s follows that client's number %d", entry, ofClient.size());
        }
        ofClient.add(entry);
        entries.add(entry);
        listener.accept(entry);
    }

    private void onMembers(MemberList list, StoredBatch batch) {
        if (!isOnMajorityOf(list.voterIds(), batch, true)) {
            throw new Violation("%s was committed without a majority of its own voters", list);
        }
        lists.onCommitted(list);
    }

    private void requireMajority(StoredBatch batch) {
        if (!isOnMajority(batch, true) && !vault.holds(batch)) {
            throw new Violation("the sequenced batch at %d is no longer on a majority of disks", batch.position());
        }
    }

    private boolean isOnMajority(StoredBatch batch, boolean countRobbed) {
        return lists.since(lists.period()).anyMatch(voters -> isOnMajorityOf(voters, batch, countRobbed));
    }

    private boolean isOnMajorityOf(List<Integer> voters, StoredBatch batch, boolean countRobbed) {
        return VoterLists.isMajority(
                voters,
                id -> countRobbed
                        ? disks.get(id).holdsOrWasRobbedOf(batch)
                        : disks.get(id).vouchesFor(batch));
    }
}
