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
    public static Weather random(World world, double worstShare) {
        return new Weather(
                share(world, worstShare),
                share(world, worstShare),
                share(world, worstShare / 4),
                share(world, worstShare / 4),
                world.chance(0.5) ? 0 : world.spread(50 * World.US, (long) (worstShare * 40 * World.MS)));
    }

    private static double share(World world, double worst) {
        return world.chance(0.3) ? 0 : worst * world.random().nextDouble();
    }
}
