/**
 * Moves sealed segments to the cold store, and slows the stream to that store's speed when the disk runs short of room.
 * The {@link io.kestrel.server.tiering.UploadLease} decides which node uploads, and the {@link
 * io.kestrel.server.sequencer.SpaceThrottle} how fast the leader may append.
 */
package io.kestrel.server.tiering;
