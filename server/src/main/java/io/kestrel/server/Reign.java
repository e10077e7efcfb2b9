package io.kestrel.server;

/**
 * One period of this node's leadership, as the lanes see it. Its commit position stops for good when the period ends,
 * so an answer of this epoch can never be released by a later leader's progress.
 */
final class Reign {
    final int epoch;
    volatile long commit = -1;

    Reign(int epoch) {
        this.epoch = epoch;
    }
}
