package io.kestrel.transport;

import io.kestrel.log.Memory;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * Everything that protocol code may know of the world. The simulator hands in its own.
 *
 * @param random safe for any thread, and fit for nonces on a real host
 * @param networks makes a new {@link Network} for each thread
 */
public record Host(
        NanoClock clock, EpochNanoClock wallClock, RandomGenerator random, Memory memory, Supplier<Network> networks) {
    public Host with(Memory other) {
        return new Host(clock, wallClock, random, other, networks);
    }
}
