/**
 * Reads of the archive for threads that may not wait. A feed keeps the strides that it is sending in a {@link
 * io.kestrel.server.replay.StrideCache}, and the threads of the {@link io.kestrel.server.replay.ArchiveReader} fill it.
 */
package io.kestrel.server.replay;
