package io.kestrel.server.runtime;

/** How a gateway's messages reach the leader. The order is part of the format of a list of clients. */
public enum GatewayPath {
    UDP,
    SHM,
    RELAY
}
