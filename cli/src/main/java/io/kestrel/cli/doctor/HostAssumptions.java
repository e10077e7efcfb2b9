package io.kestrel.cli.doctor;

import io.kestrel.cli.cluster.Diagnosis;
import io.kestrel.log.os.LibcFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Holds a host against the assumptions in docs/internals/assumptions.md. A running node cannot notice these faults, so
 * {@code doctor} looks for what would make them likely.
 *
 * @param root where {@code /proc} and {@code /sys} are mounted
 * @param clockState what adjtimex(2) returned, which is negative if the call is forbidden
 */
record HostAssumptions(Path root, int clockState) {
    static final int CLOCK_UNSYNCHRONIZED = 5;
    private static final int TIMEX_BYTES = 208;
    private static final Pattern HYPERVISOR_FLAG = Pattern.compile("(?m)^flags\\b.* hypervisor\\b");

    static HostAssumptions ofThisHost() {
        try (Arena arena = Arena.ofConfined()) {
            // A request that is all zeros only reads.
            long request = arena.allocate(TIMEX_BYTES, Long.BYTES).address();
            return new HostAssumptions(
                    Path.of("/"), LibcFunction.named("adjtimex").attempt(request));
        }
    }

    List<Diagnosis> diagnoses() {
        return List.of(memory(), clock(), machine());
    }

    private Diagnosis memory() {
        String check = "memory errors";
        return Files.isDirectory(root.resolve("sys/devices/system/edac/mc/mc0"))
                ? Diagnosis.ok(check, "the kernel has a memory controller that corrects errors")
                : Diagnosis.warn(
                        check,
                        "the kernel shows no error-correcting memory, and a flipped bit can lose acknowledged messages",
                        "use ECC memory and load its EDAC driver; for a virtual machine, ask its provider");
    }

    private Diagnosis clock() {
        String check = "wall clock";
        String remedy = "timestamps are only as right as a majority's clocks; run chrony or PTP on the host";
        if (clockState < 0) {
            return Diagnosis.warn(check, "its state is hidden here, as in a container", remedy);
        }
        return clockState == CLOCK_UNSYNCHRONIZED
                ? Diagnosis.warn(check, "the kernel says that nothing synchronizes it", remedy)
                : Diagnosis.ok(check, "synchronized");
    }

    private Diagnosis machine() {
        String check = "snapshots";
        return isVirtual()
                ? Diagnosis.warn(
                        check,
                        "this is a virtual machine, which cannot tell if it is paused, or rolled back with its memory",
                        "never resume a node's host from a snapshot, and start a restored disk with --from-backup")
                : Diagnosis.ok(check, "no hypervisor shows");
    }

    private boolean isVirtual() {
        try {
            return Files.exists(root.resolve("sys/bus/virtio/devices/virtio0"))
                    || HYPERVISOR_FLAG
                            .matcher(Files.readString(root.resolve("proc/cpuinfo")))
                            .find();
        } catch (IOException _) {
            return false;
        }
    }
}
