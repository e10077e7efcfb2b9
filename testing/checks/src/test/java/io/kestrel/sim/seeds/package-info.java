/** Runs a scripted test of the simulator on many seeds. The tests of other modules use it too. */
package io.kestrel.sim.seeds;
