/**
 * The stream's bytes: frames inside checksummed batches, at the same positions in memory, on the wire and on disk.
 */
package io.kestrel.log;
