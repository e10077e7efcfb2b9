/**
 * Who may use a node's disk, and when. The {@link io.kestrel.server.disk.DiskScheduler} admits every read of the
 * archive, so that the log's own writes come first.
 */
package io.kestrel.server.disk;
