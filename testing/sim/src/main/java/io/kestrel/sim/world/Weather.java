package io.kestrel.sim.world;

/**
 * What befalls datagrams between hosts. Shares are from 0 to 1.
 *
 * @param stragglers the share of which a copy arrives up to seconds later
 * @param jitterNs a random extra delay, which reorders
 */
public record Weather(double loss, double duplication, double corruption, double stragglers, long jitterNs) {
    public static final Weather CALM = new Weather(0, 0, 0, 0, 0);

    /** Loses up to that share of datagrams. The other harms scale with it, and each may be absent. */
    public static Weather random(RandomStream random, double worstShare) {
        return new Weather(
                share(random, worstShare),
                share(random, worstShare),
                share(random, worstShare / 4),
                share(random, worstShare / 4),
                random.chance(0.5) ? 0 : random.spread(50 * World.US, (long) (worstShare * 40 * World.MS)));
    }

    private static double share(RandomStream random, double worst) {
        return random.chance(0.3) ? 0 : worst * random.nextDouble();
    }
}
