/**
 * The node and the relay: the threads that wire the other modules together. A message enters at a {@link
 * io.kestrel.server.Lane}, is ordered by the {@link io.kestrel.server.Sequencer} on the {@link io.kestrel.server.Core}'s
 * thread, and leaves through shared memory or the {@link io.kestrel.server.Feed}.
 */
package io.kestrel.server;
