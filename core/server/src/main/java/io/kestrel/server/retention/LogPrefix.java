package io.kestrel.server.retention;

/**
 * Names a log from its start up to a batch's end. Each batch's checksum covers that of the batch before, so the last
 * one stands for the whole prefix.
 */
public record LogPrefix(long end, int checksum) {
    public static final LogPrefix NONE = new LogPrefix(0, 0);
}
