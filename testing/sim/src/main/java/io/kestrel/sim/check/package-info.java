/**
 * The promises, held against what clients sent and got back and against the bytes that disks have synced. Nothing here
 * uses the product's parsing or bookkeeping, so a mistake there cannot hide itself.
 */
package io.kestrel.sim.check;
