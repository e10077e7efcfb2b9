package io.kestrel.sim.world;

import io.kestrel.archive.Disk;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.agrona.concurrent.UnsafeBuffer;

/** The cold tier's store. It can be down or slow, a failed write may still land, and an upload may arrive damaged. */
public final class Bucket {
    /** Calls that share a bandwidth take turns at it in pieces of this size. */
    private static final int PIECE_BYTES = 4096;

    /** What a store's bandwidth applies to. */
    public enum Sharing {
        /** All calls together, as with one slow device. */
        ALL_CALLS,
        /** Uploads and downloads apart, as with a slow link. */
        EACH_DIRECTION,
        /** Each call by itself, as with a large service whose connections are slow. */
        EACH_CALL
    }

    private final World world;
    /** What each host has under its mount. */
    private final Map<Machine, Map<String, byte[]>> mountPoints = new HashMap<>();

    private final Map<String, byte[]> damagedIndexes = new HashMap<>();
    private final double interleaving;
    private final Set<Task> callers = new LinkedHashSet<>();

    private TreeMap<String, byte[]> objects = new TreeMap<>();
    private Predicate<Machine> affected = machine -> false;
    private Predicate<Machine> isUnmounted = machine -> false;
    private Predicate<String> isHeld = name -> false;
    private Consumer<String> beforeWrite = name -> {};
    private Runnable beforeDeletion = () -> {};
    private Predicate<String> hangs = name -> false;
    private Predicate<String> isRefused = name -> false;
    private Predicate<String> isUnlisted = name -> false;
    private long hangsUntilNs;
    private long callsHangUntilNs;
    private Predicate<byte[]> isUnreadable = bytes -> false;
    private Predicate<Machine> hasSlowDownloads = machine -> false;
    private long downloadNs;
    private ToLongFunction<Machine> uploadNs = machine -> 0;
    private long deleteNs;
    private final Map<String, Long> callsByThread = new HashMap<>();
    private double failures;
    private long slownessNs;
    private double damagedUploads;
    private boolean isMounted;
    private boolean isFull;
    private Sharing sharing;
    private long bytesPerSecond;
    /** When each direction has carried all that is waiting for it. */
    private final long[] freeNs = new long[2];

    public Bucket(World world, double interleaving) {
        this.world = world;
        this.interleaving = interleaving;
    }

    /** From now on this is another world's way to the same store. */
    public void shareObjectsOf(Bucket other) {
        objects = other.objects;
    }

    /** What those hosts meet from now on. */
    public void trouble(Predicate<Machine> hosts, double failureShare, long extraNs) {
        affected = hosts;
        failures = failureShare;
        slownessNs = extraNs;
    }

    /** Until it heals, that share of the troubled hosts' uploads arrives damaged, besides those that are unlucky. */
    public void damageUploads(double share) {
        damagedUploads = share;
    }

    /** From now on calls last as long as their bytes take, and an object exists only once all of it has arrived. */
    public void limitBandwidth(long newBytesPerSecond, Sharing newSharing) {
        bytesPerSecond = newBytesPerSecond;
        sharing = newSharing;
    }

    /** From now on it stands for a folder on a mount, which may be swapped for another between two calls. */
    public void mount() {
        isMounted = true;
    }

    /** Until it heals, each of those hosts sees a folder of its own in the store's place. */
    public void unmount(Predicate<Machine> hosts) {
        mount();
        isUnmounted = hosts;
    }

    /** Until it heals, it takes no writes, as at its quota. */
    public void fill() {
        isFull = true;
    }

    /** For that long, writes of those names hang, and others do not. */
    public void hangWrites(Predicate<String> names, long durationNs) {
        hangs = names;
        hangsUntilNs = world.nowNs() + durationNs;
    }

    /** From now on writes of those names fail, and others do not. */
    public void refuseWrites(Predicate<String> names) {
        isRefused = names;
    }

    /** From now on listings leave those names out, though their objects can be read. */
    public void leaveOutOfListings(Predicate<String> names) {
        isUnlisted = names;
    }

    /** For that long, every call hangs. */
    public void hangCalls(long durationNs) {
        callsHangUntilNs = world.nowNs() + durationNs;
    }

    /** Damages the segment with that position, which counts as damaged until a node writes another index for it. */
    public void damage(ObjectDamage kind, long position, int segmentBytes) {
        kind.apply(objects, position, segmentBytes);
        String index = Index.name(position - position % segmentBytes);
        damagedIndexes.put(index, objects.get(index));
    }

    /** Whether {@link #damage} has struck the segment of that index, and that has not been mended. */
    public boolean isDamaged(String index) {
        return damagedIndexes.containsKey(index) && damagedIndexes.get(index) == objects.get(index);
    }

    /** Objects of those names can never be deleted. */
    public void hold(Predicate<String> names) {
        isHeld = names;
    }

    /** Objects with those bytes cannot be read, as if they had another owner. They can be replaced or deleted. */
    public void refuseReads(Predicate<byte[]> contents) {
        isUnreadable = contents;
    }

    /** From now on each deletion holds its thread up for that long. */
    public void slowDeletes(long eachNs) {
        deleteNs = eachNs;
    }

    /** From now on each segment that those hosts upload takes that much longer. */
    public void slowUploads(Predicate<Machine> hosts, long eachNs) {
        slowUploads(host -> hosts.test(host) ? eachNs : 0);
    }

    public void slowUploads(ToLongFunction<Machine> eachNs) {
        uploadNs = eachNs;
    }

    /** From now on each whole segment that those hosts download takes that much longer. */
    public void slowDownloads(Predicate<Machine> hosts, long eachNs) {
        hasSlowDownloads = hosts;
        downloadNs = eachNs;
    }

    /** Runs that just before a program deletes an object. */
    public void beforeEachDeletion(Runnable observer) {
        beforeDeletion = observer;
    }

    /** Tells that of each object's name just before a program writes it. */
    public void beforeEachWrite(Consumer<String> observer) {
        beforeWrite = observer;
    }

    public void heal() {
        affected = machine -> false;
        isUnmounted = machine -> false;
        damagedUploads = 0;
        isFull = false;
    }

    /** Ends the calls that are under way. Otherwise they stay as slow as they began, though the store has healed. */
    public void answerSlowCalls() {
        callers.forEach(Task::onStoreAnswered);
    }

    /** The objects by name. The caller must not change their bytes. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    /** What that host sees while its mount has gone. */
    public Map<String, byte[]> mountPoint(Machine host) {
        return mountPoints.computeIfAbsent(host, _ -> new TreeMap<>());
    }

    /** The names of what has been written to any host's bare mount point, and is still there. */
    public List<String> strays() {
        return mountPoints.values().stream()
                .flatMap(folder -> folder.keySet().stream())
                .sorted()
                .toList();
    }

    /** How many calls have been made so far by the threads whose names match that pattern. A process that is starting has the empty name. */
    public long calls(String threads) {
        return callsByThread.entrySet().stream()
                .filter(calls -> calls.getKey().matches(threads))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    public Store connect(Program program) {
        return new Client(program);
    }

    private final class Client implements Store {
        private final Program program;
        private final RandomStream random;
        private final Map<Task, Map<String, byte[]>> pins = new HashMap<>();

        Client(Program program) {
            this.program = program;
            this.random = program.stream("store");
        }

        @Override
        public void put(String name, UnsafeBuffer from, int length) {
            begin();
            if (isFull) {
                throw new UncheckedIOException("the store is full", new IOException());
            }
            if (isRefused.test(name)) {
                throw new UncheckedIOException("the store refuses " + name, new IOException());
            }
            byte[] bytes = new byte[length];
            from.getBytes(0, bytes);
            if (name.endsWith(".zst")
                    && (isUnlucky()
                            || (damagedUploads > 0
                                    && affected.test(program.machine)
                                    && random.chance(damagedUploads)))) {
                world.mark(Mark.UPLOAD_DAMAGED);
                bytes[random.nextInt(length)] ^= 1;
            }
            if (name.endsWith(".zst") && uploadNs.applyAsLong(program.machine) > 0 && world.running != null) {
                world.running.blockUntil(world.nowNs() + uploadNs.applyAsLong(program.machine));
            }
            if (world.nowNs() < hangsUntilNs && hangs.test(name) && world.running != null) {
                world.running.blockUntil(hangsUntilNs);
            }
            transfer(length, true);
            beforeWrite.accept(name);
            seen().put(name, bytes);
            world.note("uploads %s", name);
            step();
        }

        @Override
        public int get(String name, long offset, UnsafeBuffer into, int length) {
            begin();
            byte[] bytes = seen().get(name);
            if (bytes != null && isUnreadable.test(bytes)) {
                throw new Disk.CannotOpen(new UncheckedIOException("permission denied", new IOException()));
            }
            int count = bytes == null ? MISSING : Math.clamp(bytes.length - offset, 0, length);
            if (count > 0) {
                into.putBytes(0, bytes, (int) offset, count);
            }
            boolean isWhole = name.endsWith(".zst") && offset == 0 && length > count;
            if (isWhole && hasSlowDownloads.test(program.machine) && world.running != null) {
                world.running.blockUntil(world.nowNs() + downloadNs);
            }
            transfer(Math.max(1, count), false);
            step();
            return count;
        }

        @Override
        public List<String> list(String after, int limit) {
            begin();
            List<String> names = seen().keySet().stream()
                    .filter(name -> name.compareTo(after) > 0 && !isUnlisted.test(name))
                    .limit(limit)
                    .toList();
            step();
            return names;
        }

        @Override
        public String location() {
            return "bucket";
        }

        @Override
        public void delete(String name) {
            begin();
            if (deleteNs > 0 && world.running != null) {
                world.running.blockUntil(world.nowNs() + deleteNs);
            }
            requireNotHeld(name);
            beforeDeletion.run();
            seen().remove(name);
            world.note("expires %s", name);
            if (Index.segmentOf(name) >= 0) {
                world.mark(Mark.EXPIRED_IN_STORE);
            }
            step();
        }

        @Override
        public void requireUnlocked(String name) {
            begin();
            requireNotHeld(name);
        }

        private void requireNotHeld(String name) {
            if (isHeld.test(name)) {
                throw new UncheckedIOException("it is under a legal hold", new IOException());
            }
        }

        @Override
        public boolean isMounted() {
            return isMounted;
        }

        @Override
        public <T> T pinned(Supplier<T> calls) {
            Task caller = world.running;
            if (pins.putIfAbsent(caller, inPlace()) != null) {
                return calls.get();
            }
            try {
                return calls.get();
            } finally {
                pins.remove(caller);
            }
        }

        /** A descriptor fails once its mount has been forced off, and one of the bare mount point outlasts the mount's return. */
        @SuppressWarnings("ReferenceEquality")
        private Map<String, byte[]> seen() {
            Map<String, byte[]> pinned = pins.get(world.running);
            if (pinned == objects && isUnmounted.test(program.machine)) {
                throw new UncheckedIOException("the mount has gone", new IOException());
            }
            return pinned != null ? pinned : inPlace();
        }

        private Map<String, byte[]> inPlace() {
            return isUnmounted.test(program.machine) ? mountPoint(program.machine) : objects;
        }

        private void transfer(int bytes, boolean isUpload) {
            Task caller = world.running;
            if (sharing == null || caller == null) {
                return;
            }
            int direction = sharing == Sharing.EACH_DIRECTION && isUpload ? 1 : 0;
            for (int left = bytes; left > 0; left -= PIECE_BYTES) {
                long startNs =
                        sharing == Sharing.EACH_CALL ? caller.ownNowNs() : Math.max(world.nowNs(), freeNs[direction]);
                freeNs[direction] = startNs + Math.min(left, PIECE_BYTES) * World.SECOND / bytesPerSecond;
                caller.blockUntil(freeNs[direction]);
            }
        }

        private void begin() {
            callsByThread.merge(world.running == null ? "" : world.running.name(), 1L, Long::sum);
            step();
        }

        /** A slow call returns at once, and its thread pays before its next cycle. */
        private void step() {
            if (world.nowNs() < callsHangUntilNs && world.running != null) {
                world.running.blockUntil(callsHangUntilNs);
            }
            Task caller = world.running;
            if (caller != null && program.isAlive() && caller.timing.chance(interleaving)) {
                world.interleave();
            }
            if (!program.isAlive()) {
                throw new Killed();
            }
            if (caller != null) {
                callers.add(caller);
                caller.awaitStore(caller.timing.nextLong(World.MS + (affected.test(program.machine) ? slownessNs : 0)));
            }
            if (isUnlucky()) {
                world.mark(Mark.STORE_CALL_FAILED);
                throw new UncheckedIOException("the store is down", new IOException());
            }
        }

        private boolean isUnlucky() {
            return affected.test(program.machine) && random.chance(failures);
        }
    }
}
