package io.kestrel.sim.world;

/** What a socket sent. Nobody changes its bytes. */
public record Datagram(long from, long to, byte[] bytes) {}
