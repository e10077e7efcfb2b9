/** The part of a relay that carries its host's gateways' pipes to the nodes, in few and full datagrams. Start at {@link io.kestrel.server.forwarding.Forwarder}. */
package io.kestrel.server.forwarding;
