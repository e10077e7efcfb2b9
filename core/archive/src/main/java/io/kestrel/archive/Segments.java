package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Invariant;
import io.kestrel.log.Memory;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of one node, each named by its first position. Files before {@link #oldest} wait to be recycled,
 * and files beyond the log's end are spares. A name is durable before anything is written under it.
 *
 * <p>No file of the log is deleted or recycled until {@link #expireBefore} has passed it, and only {@link Retention} calls
 * that. Whatever else takes files out of the log puts them in {@link SetAside}.
 */
public final class Segments implements StrideSource {
    /** The oldest position that is kept. Files before it are recycled, so it moves on only with proof that they may go. */
    public static final RecordType<Long> START = RecordType.ofLong("start");

    private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
    private static final String SUFFIX = ".segment";
    /** While a file of this name exists, the files before the log's start have not expired, but are being set aside. */
    private static final String SETTING_ASIDE = "setting-aside";

    private static final RecordType<Long> GIVEN_UP = RecordType.ofLong("given-up");
    private static final String EARLIER = "earlier.partial";
    private static final int NAME_DIGITS = 16;

    private final Disk disk;
    private final Geometry geometry;
    private final SmallFiles smallFiles;
    private final TwoSlotFile<Long> startFile;
    private final Expiry expiry;
    private final CommitRecord commitRecord;
    private final SetAside aside;
    private final HintFile<Long> givenUp;

    private final SegmentFiles files;
    private final StrideIo io;
    private final SegmentDamage damage;
    private final SegmentForgeries forgeries;
    private final StrideHashes strideHashes;
    private final Unproven unproven;

    private boolean startWasRecorded;

    private volatile long oldest;
    private volatile int resets;
    private LongToIntFunction epochs = _ -> ANY_EPOCH;

    public Segments(SmallFiles smallFiles, Geometry geometry, Counters counters) {
        this.smallFiles = smallFiles;
        this.disk = smallFiles.disk();
        this.geometry = geometry;
        this.damage = new SegmentDamage(geometry, counters, this::oldest);
        this.strideHashes = new StrideHashes(disk, smallFiles.memory(), geometry, this::oldest);
        this.unproven = new Unproven(strideHashes, geometry);
        this.startFile = smallFiles.open(START);
        disk.syncFolder();
        this.expiry = new Expiry(smallFiles);
        this.commitRecord = new CommitRecord(smallFiles);
        this.aside = new SetAside(disk, geometry);
        this.givenUp = hintFile(GIVEN_UP);
        this.files = new SegmentFiles(this, smallFiles.memory(), counters);
        this.io = new StrideIo(disk, files, geometry, counters);
        this.forgeries = new SegmentForgeries(this);
        Set<String> notes = new HashSet<>();
        Consumer<String> onListed = name -> {
            if (name.equals(EARLIER) || name.equals(SETTING_ASIDE)) {
                notes.add(name);
            }
            aside.onListed(name);
            strideHashes.onListed(name);
            long position = positionOf(name);
            if (position >= 0 && position == geometry.segmentStart(position)) {
                files.listed.add(position);
            }
        };
        disk.forEachName(_ -> true, onListed);
        Long start = startFile.readAndRepair();
        this.startWasRecorded = start != null;
        this.oldest = start != null ? start : files.listed.isEmpty() ? 0 : files.listed.first();
        if (notes.contains(EARLIER)) {
            dropEarlier();
        }
        if (notes.contains(SETTING_ASIDE)) {
            finishSettingAside(Long.MAX_VALUE);
        }
    }

    public static String name(long segment) {
        return HexFormat.of().toHexDigits(segment) + SUFFIX;
    }

    /** Negative if that is not a segment's name. */
    public static long positionOf(String name) {
        return positionOf(name, SUFFIX);
    }

    static long positionOf(String name, String suffix) {
        String digits = name.substring(0, Math.min(name.length(), NAME_DIGITS));
        boolean named = name.equals(digits + suffix) && digits.chars().allMatch(HexFormat::isHexDigit);
        return named ? HexFormat.fromHexDigitsToLong(digits) : -1;
    }

    /** Before any thread reads: who answers {@link #epochAt}. */
    public void checkEpochsWith(LongToIntFunction index) {
        epochs = index;
    }

    @Override
    public int epochAt(long position) {
        return epochs.applyAsInt(position);
    }

    @Override
    public void onDamageInMemory(long stride) {
        damage.onDamageInMemory(stride);
    }

    public DigestCatalog catalog(Memory memory) {
        return new DigestCatalog(disk, memory, geometry);
    }

    public <T> HintFile<T> hintFile(RecordType<T> type) {
        return smallFiles.hintFile(type);
    }

    public SmallFiles smallFiles() {
        return smallFiles;
    }

    public TailCopy tailCopy(Memory memory, Runnable wake, Runnable onDone) {
        return new TailCopy(this, memory, wake, onDone);
    }

    public Expiry expiry() {
        return expiry;
    }

    /** Whoever advances it must close it. */
    public CommitRecord commitRecord() {
        return commitRecord;
    }

    public SetAside aside() {
        return aside;
    }

    public Geometry geometry() {
        return geometry;
    }

    @Override
    public long oldest() {
        return oldest;
    }

    @Override
    public boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
        return !damage.hasForgedIn(stride, stride + into.capacity()) && io.read(stride, into, pieceBytes);
    }

    @Override
    public boolean admits(long stride, UnsafeBuffer bytes) {
        boolean isForged = strideHashes.contradicts(stride, bytes, 0);
        if (isForged) {
            forgeries.condemn(geometry.segmentStart(stride), resets);
        }
        return !isForged;
    }

    @Override
    public boolean withholds(long stride) {
        return unproven.withholds(stride);
    }

    @Override
    public int proofVersion() {
        return strideHashes.version();
    }

    public Unproven unproven() {
        return unproven;
    }

    public StrideHashes strideHashes() {
        return strideHashes;
    }

    @Override
    public void onDamage(long stride) {
        damage.onDamage(stride);
    }

    @Override
    public boolean isMissing(long stride) {
        return damage.isMissing(stride);
    }

    /** Memory may hold a condemned segment before this position, so it must give up all before it. */
    public long forgedInMemoryEnd() {
        return forgeries.forgedInMemoryEnd();
    }

    /** The strides that wait to be repaired. */
    public StrideSet damaged() {
        return damage.strides();
    }

    public StrideIo io() {
        return io;
    }

    public SegmentForgeries forgeries() {
        return forgeries;
    }

    public SegmentDamage damage() {
        return damage;
    }

    /** How often the log has been thrown away. What was begun before the last time must not touch the files. */
    public int resets() {
        return resets;
    }

    /** Puts verified, committed bytes in the place of a damaged stride. */
    public synchronized void repair(long stride, UnsafeBuffer bytes, int expectedResets) {
        Invariant.requireEqual(
                new Batch().wrap(bytes, 0).position(), stride, "a repair puts bytes at their own position");
        if (resets == expectedResets && stride >= oldest) {
            try {
                if (!files.hasRoomFor(geometry.segmentStart(stride))) {
                    return;
                }
                io.overwrite(stride, bytes);
            } catch (Disk.NoRoom | Disk.CannotOpen e) {
                return;
            }
            damage.onRepaired(stride);
        }
        damaged().remove(stride);
    }

    /** Before a start overwrites the segment with the cold tier's copy, in which the last markers may differ from this disk's. */
    public void forgetHashesOf(long segment) {
        commitRecord.dropTailHash();
        strideHashes.forget(segment);
    }

    /** Gives up everything before that segment, for which the caller must have proof. */
    public synchronized void expireBefore(long segment, int expectedResets) {
        if (resets == expectedResets && segment > oldest) {
            Invariant.requireEqual(segment, geometry.segmentStart(segment), "the log starts with a whole segment");
            startFile.write(segment);
            moveStartTo(segment);
        }
    }

    /**
     * Moves the start past segments that have no file, though not past that segment. Nothing is lost by this. The record on the
     * disk passes only what is before {@code excusedEnd}, so that an audit of the folder still misses the rest.
     */
    public synchronized void skipMissingBefore(long segment, long excusedEnd, int expectedResets) {
        // Either position may be a peer's word.
        long first = geometry.segmentStart(Math.min(segment, firstFile()));
        expireBefore(geometry.segmentStart(Math.min(first, excusedEnd)), expectedResets);
        if (resets == expectedResets && first > oldest) {
            LOG.warn(
                    "No node that answers has positions {} to {}, which have not expired; run `kestrel verify`",
                    oldest,
                    first);
            moveStartTo(first);
        }
    }

    /** Takes the first segment out of the log, but keeps its file. After a crash in between, that file is merely missing from the start. */
    synchronized void setFirstAside(long segment, int expectedResets) {
        if (resets == expectedResets && segment == oldest) {
            setAside(segment, segment + 1, Long.MAX_VALUE);
            expireBefore(segment + geometry.segmentBytes(), expectedResets);
        }
    }

    /**
     * For the start of a node without a cold tier. Expiry is recorded before the log's start moves, so an unexpired file before
     * that start has been put there by an operator, and may be the last copy.
     */
    public synchronized void setUnexpiredAside() {
        Long unexpired = files.listed.ceiling(expiry.end());
        if (expiry.hasFile() && unexpired != null && unexpired < oldest) {
            setAside(unexpired, oldest, Long.MAX_VALUE);
        }
    }

    private void moveStartTo(long segment) {
        Invariant.requireAtLeast(segment, oldest, "expiry never moves the log's start back");
        oldest = segment;
        damage.forgetBefore(segment);
    }

    /** A file to be filled with the segment before the log's start, or null if the disk has no space for one. */
    public Disk.File createEarlier() {
        return disk.canCreate(geometry.segmentBytes()) ? disk.create(EARLIER, geometry.segmentBytes()) : null;
    }

    public void dropEarlier() {
        disk.delete(EARLIER);
    }

    /** Makes that file, which is whole and synced, the log's first segment, unless the log's start has moved meanwhile. */
    public synchronized void installEarlier(long segment, int expectedResets) {
        if (resets != expectedResets || segment + geometry.segmentBytes() != oldest) {
            dropEarlier();
            return;
        }
        // It may come from a file that has lain aside while the node was stopped.
        strideHashes.forget(segment);
        disk.rename(EARLIER, name(segment));
        disk.syncFolder();
        files.listed.add(segment);
        startFile.write(segment);
        oldest = segment;
    }

    /** Sets the log aside, so that it can be copied afresh from that segment on. Any of it may have been committed. */
    public void reset(long segment) {
        reset(segment, Long.MAX_VALUE);
    }

    /** As the other {@link #reset}, for a log whose tail from that position on is dispensable unless the stream has it too. */
    public synchronized void reset(long segment, long tailStart) {
        commitRecord.clear();
        resets++;
        strideHashes.forgetAll();
        while (!files.listed.isEmpty() && files.listed.first() < oldest) {
            disk.delete(name(files.listed.removeFirst()));
        }
        files.eraseTailCopy();
        noteGivenUp(segment, files.listed.isEmpty() ? oldest : Math.max(oldest, files.listed.last()));
        // The start moves before the older files do, so that a crash leaves no log with holes in it. That takes a note.
        boolean hasRoomForNote = disk.canCreate(2L * disk.blockBytes());
        setAside(hasRoomForNote ? segment : 0, Long.MAX_VALUE, tailStart);
        if (!files.listed.isEmpty()) {
            disk.create(SETTING_ASIDE, disk.blockBytes()).close();
            disk.syncFolder();
        }
        startFile.write(segment);
        oldest = segment;
        if (!files.listed.isEmpty()) {
            finishSettingAside(tailStart);
        }
        damage.clear();
        forgeries.onReset();
    }

    /**
     * The log has started again before this segment, on purpose. Seals and later files from before that time may lie ahead of
     * the log, so a log that breaks off before this segment is not shown by them to be damaged.
     */
    synchronized long givenUpBefore() {
        return givenUp.get();
    }

    /** For a new history, in which the seals from that segment on have been erased. */
    public synchronized void forgetGivenUpFrom(long segment) {
        if (givenUpBefore() > segment) {
            givenUp.save(segment);
        }
    }

    /** Before the log's start moves. If the note cannot be written, a later start only suspects more than it should. */
    private void noteGivenUp(long newStart, long reached) {
        if (reached > Math.max(newStart, givenUpBefore())) {
            givenUp.save(reached);
        }
    }

    private void finishSettingAside(long tailStart) {
        setAside(0, oldest, tailStart);
        disk.delete(SETTING_ASIDE);
        disk.syncFolder();
    }

    /** Those that start from that position on, and before that end. Newest first, so that what is left after a crash is a shorter log. */
    private void setAside(long from, long end, long tailStart) {
        for (Long segment; (segment = files.listed.floor(end - 1)) != null && segment >= from; ) {
            files.listed.remove(segment);
            if (files.isOnDisk(segment)) {
                aside.add(segment, tailStart);
            }
        }
        disk.syncFolder();
    }

    /** The first segment of the log that has a file, or {@link Long#MAX_VALUE}. It is {@link #oldest} unless files are lost. */
    public synchronized long firstFile() {
        Long first = files.listed.ceiling(oldest);
        return first == null ? Long.MAX_VALUE : first;
    }

    boolean startWasRecorded() {
        return startWasRecorded;
    }

    /** The oldest file may have been lost with the record, so all is claimed until the peers show what has expired. */
    synchronized void recordStart() {
        noteGivenUp(0, startWasRecorded ? oldest : 0);
        startFile.write(0L);
        startWasRecorded = true;
        oldest = 0;
    }

    SegmentFiles files() {
        return files;
    }

    Disk disk() {
        return disk;
    }
}
