package io.kestrel.cli.doctor;

import io.kestrel.archive.Disk;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.cli.cluster.Diagnosis;
import io.kestrel.cli.process.Deadline;
import io.kestrel.client.Settings;
import io.kestrel.client.os.Quantities;
import io.kestrel.log.os.HostMemory;
import io.kestrel.transport.os.Libcrypto;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Holds this host against what a node with those settings needs. {@code folder} exists, on the data's disk. */
record Checkup(Settings settings, Path folder) {
    private static final int SYNCS = 500;
    private static final Duration SYNC_PATIENCE = Duration.ofSeconds(3);
    private static final long SLOW_SYNC_US = 1000;
    /** What each socket asks for. */
    static final Path PROC = Path.of("/proc");

    static final long SOCKET_BUFFER_BYTES = 4 << 20;
    /** Besides the lanes: the core, the disk writer, the feed, and a sender for each of two followers. */
    private static final int OTHER_BUSY_THREADS = 5;
    /** What retention keeps whatever the settings, and the one being written. */
    private static final int LEAST_SEGMENTS = 6;

    /** The launcher has a new node touch this much. */
    private static final long LEAST_HEAP_BYTES = 400 << 20;

    /** The rest of the heap, the JVM, and the buffers of 400 gateways. */
    private static final long BUSY_BYTES = 1 << 30;

    Diagnosis sync() {
        String check = "sync time";
        try {
            if (HostMemory.isInMemory(Files.getFileStore(folder))) {
                return Diagnosis.warn(
                        check,
                        folder + " is in memory, so a sync keeps nothing through a power loss",
                        "put --data on a disk");
            }
            long[] timesUs = timeSyncs();
            long medianUs = timesUs[timesUs.length / 2];
            String seen = "median %d us, worst %d us, of %d writes in %s"
                    .formatted(medianUs, timesUs[timesUs.length - 1], timesUs.length, folder);
            return medianUs <= SLOW_SYNC_US
                    ? Diagnosis.ok(check, seen)
                    : Diagnosis.warn(
                            check,
                            seen,
                            "every acknowledgment waits for a sync; use a local NVMe disk with power-loss protection");
        } catch (IOException | UncheckedIOException e) {
            return Diagnosis.fail(
                    check,
                    "cannot write in " + folder + " (" + e.getMessage() + ")",
                    "give --data a folder that this user may write, with free space");
        }
    }

    Diagnosis socketBuffers() {
        String check = "socket buffers";
        String remedy = "sysctl -w net.core.rmem_max=%d net.core.wmem_max=%<d".formatted(SOCKET_BUFFER_BYTES);
        try {
            long limitBytes = Math.min(sysctl(PROC, "core/rmem_max"), sysctl(PROC, "core/wmem_max"));
            String seen = "limited to " + Quantities.roughBytes(limitBytes);
            return limitBytes >= SOCKET_BUFFER_BYTES
                    ? Diagnosis.ok(check, seen)
                    : Diagnosis.warn(check, seen + ", so a node that is not root drops datagrams in bursts", remedy);
        } catch (IOException e) {
            return Diagnosis.warn(check, "the limits are hidden here, as in a container", "on the host: " + remedy);
        }
    }

    Diagnosis cores() {
        int cores = Runtime.getRuntime().availableProcessors();
        int wanted = settings.lanes() + OTHER_BUSY_THREADS;
        String seen = cores + ", for up to " + wanted + " busy threads";
        return cores >= wanted
                ? Diagnosis.ok("cores", seen)
                : Diagnosis.warn(
                        "cores",
                        seen,
                        "give the node " + wanted
                                + " cores for peak load; with fewer, keep spin = 0 and election_timeout at 100ms or more");
    }

    /** @param limitBytes the host's memory, or a container's limit, against which shared memory counts too */
    Diagnosis memory(long limitBytes) {
        long leastBytes = (long) settings.terms() * settings.segmentBytes() + LEAST_HEAP_BYTES;
        long wantedBytes = leastBytes + BUSY_BYTES;
        String seen = Quantities.roughBytes(limitBytes) + "; a busy node needs " + Quantities.roughBytes(wantedBytes);
        String remedy = "raise the memory or the container's limit, or lower terms";
        return limitBytes >= wantedBytes
                ? Diagnosis.ok("memory", seen)
                : limitBytes >= leastBytes
                        ? Diagnosis.warn("memory", seen, remedy)
                        : Diagnosis.fail("memory", seen, remedy);
    }

    static Diagnosis cipher() {
        return Libcrypto.versionInUse()
                .map(version -> Diagnosis.ok("cipher", "AES-GCM from " + version))
                .orElseGet(() -> Diagnosis.warn(
                        "cipher",
                        "AES-GCM from the JDK, which is slower, and makes garbage for each datagram",
                        "install OpenSSL 3.1 or libgcrypt 1.10, or later, or name the library in "
                                + Libcrypto.VARIABLE));
    }

    /** A running node's own region counts as used, so {@code heldBytes} adds it back. */
    Diagnosis sharedMemory(long heldBytes, boolean hasOwnFolder) {
        String check = "shared memory";
        long neededBytes = (long) settings.terms() * settings.segmentBytes();
        try {
            Path parent = Path.of(settings.sharedMemory()).toAbsolutePath();
            FileStore store = fileSystemOf(parent);
            long freeBytes = store.getUsableSpace() + heldBytes;
            String seen = "%s for Kestrel in %s; a node or relay needs %s"
                    .formatted(
                            Quantities.roughBytes(freeBytes),
                            settings.sharedMemory(),
                            Quantities.roughBytes(neededBytes));
            if (freeBytes <= neededBytes) {
                return Diagnosis.fail(
                        check,
                        seen,
                        "enlarge it (mount -o remount,size=..., or a container's --shm-size), or lower terms");
            }
            if (!hasOwnFolder && !Files.isWritable(nearestFolder(parent))) {
                return Diagnosis.fail(
                        check,
                        "this user may not write in " + nearestFolder(parent),
                        "give it to this user, as a container's volume is made for root, or set another shared_memory");
            }
            return HostMemory.isInMemory(store)
                    ? Diagnosis.ok(check, seen)
                    : Diagnosis.warn(
                            check,
                            settings.sharedMemory()
                                    + " is on a disk, where no witness counts, so each restart is like a reboot",
                            "set shared_memory to a tmpfs, such as /dev/shm");
        } catch (IOException e) {
            return Diagnosis.fail(
                    check, "there is no " + settings.sharedMemory(), "set shared_memory to a tmpfs, such as /dev/shm");
        }
    }

    /** A folder in a tmpfs is gone after each reboot, and the node makes it. One that is missing elsewhere is a mistake. */
    private static FileStore fileSystemOf(Path sharedMemory) throws IOException {
        Path nearest = nearestFolder(sharedMemory);
        FileStore store = Files.getFileStore(nearest);
        return HostMemory.isInMemory(store) && Files.isWritable(nearest) ? store : Files.getFileStore(sharedMemory);
    }

    static Path nearestFolder(Path path) {
        return Files.isDirectory(path) ? path : nearestFolder(path.getParent());
    }

    /** {@code heldBytes} is what the node's files fill already. */
    Diagnosis freeSpace(long heldBytes) {
        String check = "free space";
        long freeBytes = folder.toFile().getUsableSpace();
        long leastBytes = (long) (LEAST_SEGMENTS + settings.spareSegments()) * settings.segmentBytes();
        long budgetBytes = settings.diskBudgetBytes();
        String seen = Quantities.roughBytes(freeBytes) + " in " + folder;
        if (freeBytes + heldBytes < leastBytes) {
            return Diagnosis.fail(check, seen, "make room for at least " + Quantities.roughBytes(leastBytes));
        }
        if (budgetBytes != Long.MAX_VALUE && freeBytes + heldBytes < budgetBytes) {
            return Diagnosis.warn(check, seen + ", which is short of disk_budget", "make room, or lower disk_budget");
        }
        return freeBytes < folder.toFile().getTotalSpace() / 10
                ? Diagnosis.warn(
                        check,
                        seen + ", under a tenth of the disk",
                        settings.cold().exists()
                                ? "make room, or lower disk_budget"
                                : "make room, or shorten retention")
                : Diagnosis.ok(check, seen);
    }

    /** As the node writes: direct, into blocks that were written before. Returns them sorted. */
    private long[] timeSyncs() throws IOException {
        Path scratch = Files.createTempDirectory(folder, "kestrel-doctor-");
        try (FolderDisk disk = new FolderDisk(scratch);
                Disk.File file = disk.create("probe", (long) SYNCS * disk.blockBytes())) {
            int blockBytes = disk.blockBytes();
            UnsafeBuffer blocks = new HostMemory(scratch).allocate(SYNCS * blockBytes);
            file.write(0, blocks, 0, SYNCS * blockBytes);
            file.sync();
            LongArrayList timesUs = new LongArrayList();
            Deadline deadline = new Deadline(SYNC_PATIENCE);
            do {
                long startNs = System.nanoTime();
                file.write((long) timesUs.size() * blockBytes, blocks, 0, blockBytes);
                file.sync();
                timesUs.addLong(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs));
            } while (timesUs.size() < SYNCS && !deadline.hasPassed());
            return Arrays.stream(timesUs.toLongArray()).sorted().toArray();
        } finally {
            IoUtil.delete(scratch.toFile(), true);
        }
    }

    static long sysctl(Path proc, String name) throws IOException {
        return Long.parseLong(
                Files.readAllLines(proc.resolve("sys/net").resolve(name)).getFirst());
    }
}
