package io.kestrel.sim.world;

/**
 * What befalls datagrams between hosts. Shares are from 0 to 1.
 *
 * @param stragglers the share of which a copy arrives up to seconds later
 * @param jitterNs a random extra delay, which reorders
 */
public record Weather(double loss, double duplication, double corruption, double stragglers, long jitterNs) {
    public static final Weather CALM = new Weather(0, 0, 0, 0, 0);
}
