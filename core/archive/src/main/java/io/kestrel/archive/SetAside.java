package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files that were left over when the log had to start again elsewhere. They are no part of the log, but may be
 * the last copies of committed bytes, so each stays until there is proof that it may go. A segment can be set aside more
 * than once, so a file is known by its name, and names sort by position. For any thread.
 *
 * <p>A name is {@code POSITION.COPY.aside}. If the log was known to be committed only up to some point before the file's end, the name
 * is {@code POSITION.COPY.BYTES.aside}, with the count of committed bytes. So that count is saved by the rename itself.
 */
public final class SetAside {
    private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
    private static final int POSITION_DIGITS = 16;
    private static final Pattern NAME = Pattern.compile("[0-7]\\p{XDigit}{15}\\.\\d+(?:\\.(\\d{1,10}))?\\.aside");

    private record Runs(int changes, NavigableMap<Long, Long> ends) {}

    private final AtomicInteger changes = new AtomicInteger();
    private volatile Runs runs = new Runs(0, Collections.emptyNavigableMap());

    private final Disk disk;
    private final Geometry geometry;
    private final NavigableSet<String> names = new ConcurrentSkipListSet<>();

    SetAside(Disk disk, Geometry geometry) {
        this.disk = disk;
        this.geometry = geometry;
    }

    public static long segmentOf(String name) {
        return HexFormat.fromHexDigitsToLong(name, 0, POSITION_DIGITS);
    }

    /** From this position on, the file holds a tail that nobody knew to be committed. */
    public long tailStart(String name) {
        Matcher parts = NAME.matcher(name);
        boolean hasTail = parts.matches() && parts.group(1) != null;
        return segmentOf(name) + (hasTail ? Long.parseLong(parts.group(1)) : geometry.segmentBytes());
    }

    /** The end of each range of committed bytes that has no gap, by its start. There may be very many files, so the result is remembered. */
    public Map<Long, Long> runs() {
        int seen = changes.get();
        if (runs.changes != seen) {
            NavigableMap<Long, Long> ends = new TreeMap<>();
            for (String name : names) {
                Map.Entry<Long, Long> last = ends.lastEntry();
                boolean joins = last != null && last.getValue() >= segmentOf(name);
                ends.merge(joins ? last.getKey() : segmentOf(name), tailStart(name), Math::max);
            }
            runs = new Runs(seen, Collections.unmodifiableNavigableMap(ends));
        }
        return runs.ends;
    }

    public boolean isEmpty() {
        return names.isEmpty();
    }

    /** In rotation: the file after that one, or else the first. Null if there is none. */
    public String after(String name) {
        String next = names.higher(name);
        return next != null ? next : names.ceiling("");
    }

    /** Only on proof: see {@link Retention}. */
    public synchronized void release(String name) {
        disk.delete(name);
        names.remove(name);
        changes.incrementAndGet();
    }

    /** The first file of that segment as a stride source, or null if there is none. */
    public StrideSource strideSourceOf(long segment) {
        String name = firstFrom(segment);
        return name != null && segmentOf(name) == segment ? strideSource(name) : null;
    }

    /** One file as a stride source, whose bytes are not verified. */
    public StrideSource strideSource(String name) {
        long segment = segmentOf(name);
        return new StrideSource() {
            @Override
            public long oldest() {
                return segment;
            }

            @Override
            public boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
                try (Disk.File file = disk.open(name)) {
                    return file != null && file.read(stride - segment, into, 0, into.capacity()) == into.capacity();
                } catch (UncheckedIOException e) {
                    return false;
                }
            }

            @Override
            public void onDamage(long stride) {}
        };
    }

    /** The first file of that segment or a later one, or null. */
    public String firstFrom(long segment) {
        return names.ceiling(prefix(segment));
    }

    /** Null if there is none. */
    String last() {
        return names.lower("~");
    }

    /** The last segment of which a file holds only committed bytes; -1 if there is none. */
    long lastWholeSegment() {
        for (String name : names.descendingSet()) {
            if (tailStart(name) == segmentOf(name) + geometry.segmentBytes()) {
                return segmentOf(name);
            }
        }
        return -1;
    }

    Set<String> filesOf(long segment) {
        return segment < 0 ? Set.of() : names.subSet(prefix(segment), prefix(segment + 1));
    }

    /** The size of the files of segments before that one. */
    long bytesBefore(long segment) {
        return (long) names.headSet(prefix(segment)).size() * geometry.segmentBytes();
    }

    /** Takes note of a file that was found in the folder, if it is one of these. */
    void onListed(String name) {
        if (NAME.matcher(name).matches()) {
            names.add(name);
            changes.incrementAndGet();
        }
    }

    /** The caller syncs the folder. A lack of room is a failure here, as files that were left behind would pass for expired ones. */
    synchronized void add(long segment, long tailStart) {
        String name = unusedName(segment, tailStart);
        try {
            disk.rename(Segments.name(segment), name);
        } catch (Disk.NoRoom e) {
            throw new UncheckedIOException(e.getMessage(), e.getCause());
        }
        names.add(name);
        changes.incrementAndGet();
    }

    /**
     * Keeps copies of the log's files between those positions, before an accepted loss cuts or overwrites that tail. A disk records a
     * commit a moment late, so the tail may hold acknowledged messages.
     *
     * @throws Disk.NoRoom if the copies do not fit; the tail must then stay as it is
     */
    public synchronized void copyFromLog(long from, long to, Memory memory) {
        if (from >= to) {
            return;
        }
        long neededBytes = geometry.segmentStart(to - 1) - geometry.segmentStart(from) + geometry.segmentBytes();
        if (!disk.canCreate(neededBytes)) {
            String message = "the accepted loss needs " + neededBytes
                    + " free bytes in the data folder, to keep a copy of the log's end";
            throw new Disk.NoRoom(new UncheckedIOException(message, new IOException(message)));
        }
        UnsafeBuffer stride = memory.allocate(geometry.strideBytes());
        for (long segment = geometry.segmentStart(from); segment < to; segment += geometry.segmentBytes()) {
            String name = unusedName(segment, Long.MAX_VALUE);
            try (Disk.File source = disk.open(Segments.name(segment))) {
                if (source == null) {
                    LOG.warn(
                            "{} is missing, so no copy of its tail from position {} is kept",
                            Segments.name(segment),
                            from);
                    continue;
                }
                try (Disk.File copy = disk.create(name, geometry.segmentBytes())) {
                    for (long at = 0; at < geometry.segmentBytes(); at += stride.capacity()) {
                        stride.setMemory(0, stride.capacity(), (byte) 0);
                        if (segment + at < to) {
                            source.read(at, stride, 0, stride.capacity());
                        }
                        copy.write(at, stride, 0, stride.capacity());
                    }
                    copy.sync();
                }
            }
            disk.syncFolder();
            names.add(name);
            changes.incrementAndGet();
        }
    }

    private String unusedName(long segment, long tailStart) {
        String suffix = tailStart - segment < geometry.segmentBytes() ? "." + Math.max(0, tailStart - segment) : "";
        String name;
        int copy = 0;
        do {
            name = prefix(segment) + "." + copy++ + suffix + ".aside";
        } while (names.contains(name));
        return name;
    }

    /** An operator who needs the room may have moved the file away, and it is then forgotten. */
    boolean isPresent(String name) {
        return canOpen(name) || names.contains(name);
    }

    boolean canOpen(String name) {
        try (Disk.File file = disk.open(name)) {
            if (file == null) {
                names.remove(name);
                changes.incrementAndGet();
            }
            return file != null;
        } catch (Disk.CannotOpen _) {
            return false;
        }
    }

    private static String prefix(long segment) {
        return HexFormat.of().toHexDigits(segment);
    }
}
