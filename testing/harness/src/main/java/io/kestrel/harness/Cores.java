package io.kestrel.harness;

import io.kestrel.client.KestrelException;
import io.kestrel.log.os.LibcFunction;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** A set of this host's cores, by the kernel's numbers, to which threads and processes can be held. */
public record Cores(List<Integer> numbers) {
    private static final int MASK_WORDS = 128;
    private static final int CALLING_THREAD = 0;
    private static final LibcFunction GET_AFFINITY = LibcFunction.named("sched_getaffinity");
    private static final LibcFunction SET_AFFINITY = LibcFunction.named("sched_setaffinity");

    public Cores {
        numbers = List.copyOf(numbers);
    }

    /** Those on which the calling thread may run. */
    public static Cores allowed() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(ValueLayout.JAVA_LONG, MASK_WORDS);
            int _ = LibcFunction.require(
                    GET_AFFINITY.attempt(CALLING_THREAD, mask.byteSize(), mask.address()), "list the allowed cores");
            return new Cores(BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG)).stream()
                    .boxed()
                    .toList());
        }
    }

    public int count() {
        return numbers.size();
    }

    /** The {@code from}th of these, and those after it, up to but without the {@code to}th. */
    public Cores slice(int from, int to) {
        return new Cores(numbers.subList(from, to));
    }

    /** A process that {@code start} starts is held to these cores from its first instruction, and so takes the defaults for that many. */
    public <T> T starting(Supplier<T> start) {
        Cores before = allowed();
        holdCallingThread();
        try {
            return start.get();
        } finally {
            before.holdCallingThread();
        }
    }

    /** Holds every thread of this process to these cores, and with that whatever they start later. */
    public void holdThisProcess() {
        holdCallingThread();
        Set<String> held = new HashSet<>();
        // A thread that is not yet held may start another, so the threads are listed until none is new.
        while (held.addAll(List.of(Objects.requireNonNull(new File("/proc/self/task").list())))) {
            held.forEach(thread -> hold(Integer.parseInt(thread)));
        }
    }

    private void holdCallingThread() {
        if (!hold(CALLING_THREAD)) {
            throw new KestrelException("This process may not choose the cores " + numbers + ".");
        }
    }

    /** Returns false if that is refused, or the thread has ended. */
    private boolean hold(int thread) {
        BitSet bits = new BitSet();
        numbers.forEach(bits::set);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask =
                    arena.allocateFrom(ValueLayout.JAVA_LONG, Arrays.copyOf(bits.toLongArray(), MASK_WORDS));
            return SET_AFFINITY.attempt(thread, mask.byteSize(), mask.address()) == 0;
        }
    }
}
