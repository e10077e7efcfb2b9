/**
 * The node and the relay: the threads that wire the other modules together. A message enters at a {@link
 * io.kestrel.server.ingress.Lane}, is ordered by the {@link io.kestrel.server.sequencer.Sequencer} on the {@link io.kestrel.server.replication.ConsensusWorker}'s
 * thread, and leaves through shared memory or the {@link io.kestrel.server.feed.Feed}.
 */
package io.kestrel.server;
