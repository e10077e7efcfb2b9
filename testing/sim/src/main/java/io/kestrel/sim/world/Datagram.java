package io.kestrel.sim.world;

/**
 * What a socket sent. Nobody changes its bytes.
 *
 * @param bytes for a test to read: as {@code onWire}, but with the plain text in place of any that was encrypted
 * @param onWire what travels, and what an eavesdropper sees
 */
public record Datagram(long from, long to, byte[] bytes, byte[] onWire) {
    public Datagram(long from, long to, byte[] onWire) {
        this(from, to, onWire, onWire);
    }
}
