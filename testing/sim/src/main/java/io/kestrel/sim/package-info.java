/**
 * The deterministic simulator: real nodes, relays and clients in one thread, under faults that a seed picks. {@link
 * io.kestrel.sim.Simulation} is one run, and {@link io.kestrel.sim.Campaign} is many.
 */
package io.kestrel.sim;
