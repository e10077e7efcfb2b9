package io.kestrel.sim.world;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The random numbers of one part of a simulated world. {@link World#stream} makes them. */
public final class RandomStream implements RandomGenerator {
    private final SplittableRandom generator;

    /** The seed is a hash, because {@link SplittableRandom#split} would make it depend on the streams made earlier. */
    RandomStream(long worldSeed, String name, int ordinal) {
        UUID hash = UUID.nameUUIDFromBytes((worldSeed + " " + ordinal + " " + name).getBytes(StandardCharsets.UTF_8));
        this.generator = new SplittableRandom(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits());
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }

    public boolean chance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** From {@code least} to {@code most}, with every order of magnitude as likely as any other. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, nextDouble()));
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }
}
