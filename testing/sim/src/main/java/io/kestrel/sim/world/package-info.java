/**
 * Hosts, processes, networks and disks that exist only in one thread and in virtual time. They know nothing of what
 * runs on them, and are as unkind as the interfaces that they implement allow.
 */
package io.kestrel.sim.world;
