package io.kestrel.transport;

import io.kestrel.log.Budget;
import io.kestrel.log.Memory;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * Everything that protocol code may know of the world. The simulator hands in its own.
 *
 * @param clock monotonic; it stands still while the host sleeps
 * @param bootClock monotonic, and it counts sleep too. It is dearer to read, so it is not for each message.
 * @param ticks makes a very cheap clock for one thread. It may step, and changes only every few ms, so it only shows that time has passed.
 * @param random safe for any thread, and fit for nonces on a real host
 * @param networks makes a new {@link Network} for each thread
 * @param resolver where an {@link Address} that was written as a host name points now; it never waits
 * @param locator the {@link Address} for a {@code HOST:PORT}; it never waits either
 * @param knownMembers shared by every connection and subscriber that is given this host
 * @param encryption shared likewise, so a host is for one cluster
 * @param budget the same for all the hosts of one process
 */
public record Host(
        NanoClock clock,
        NanoClock bootClock,
        Supplier<NanoClock> ticks,
        EpochNanoClock wallClock,
        RandomGenerator random,
        Memory memory,
        Supplier<Network> networks,
        Threads threads,
        LongUnaryOperator resolver,
        ToLongFunction<String> locator,
        KnownMembers knownMembers,
        Encryption encryption,
        Budget budget) {

    /** For a world without host names, sleep or further threads. */
    public Host(
            NanoClock clock,
            EpochNanoClock wallClock,
            RandomGenerator random,
            Memory memory,
            Supplier<Network> networks) {
        this(
                clock,
                clock,
                () -> clock,
                wallClock,
                random,
                memory,
                networks,
                (worker, _, _) -> {
                    throw new UnsupportedOperationException("This host has no thread for " + worker.name() + ".");
                },
                LongUnaryOperator.identity(),
                Address::parse,
                new KnownMembers(),
                new Encryption(JdkAesGcm::new, () -> random.nextLong()),
                new Budget(Runtime.getRuntime().maxMemory()));
    }

    /** The address at which that node or relay listens now, and after which it names its shared memory. */
    public long current(long address) {
        return resolver.applyAsLong(address);
    }

    public Host with(Encryption other) {
        return new Host(
                clock,
                bootClock,
                ticks,
                wallClock,
                random,
                memory,
                networks,
                threads,
                resolver,
                locator,
                knownMembers,
                other,
                budget);
    }

    public Host with(KnownMembers other) {
        return new Host(
                clock,
                bootClock,
                ticks,
                wallClock,
                random,
                memory,
                networks,
                threads,
                resolver,
                locator,
                other,
                encryption,
                budget);
    }

    public Host with(Memory other) {
        return new Host(
                clock,
                bootClock,
                ticks,
                wallClock,
                random,
                other,
                networks,
                threads,
                resolver,
                locator,
                knownMembers,
                encryption,
                budget);
    }
}
