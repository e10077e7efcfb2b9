package io.kestrel.cli.serve;

import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;

/**
 * Says when a running node should rehearse. It must be level: until then it cannot win an election, and its copy needs the compiler and the
 * cores. A node with no core to spare waits for a stream so busy that a cold leader would fall behind it. See journal/warm-followers.md.
 */
final class RehearsalCue {
    /** A quarter of the peak. */
    private static final long BUSY_BYTES_PER_LOOK = 64 << 20;

    private static final int BUSY_LOOKS = 3;
    /** Followers take turns, so that a commit need not wait for one that rehearses. A turn is a rehearsal's longest length. */
    private static final int LOOKS_PER_TURN = 5;

    private static final int TURNS = 3;

    /** The default from 15 cores. */
    private static final int LANES_FOR_THE_PEAK = 3;

    private final Settings settings;
    private int busyLooksLeft;
    private long commit = Long.MAX_VALUE;

    RehearsalCue(Settings settings, int id) {
        this.settings = settings;
        this.busyLooksLeft = expectsLoad(settings) ? 0 : BUSY_LOOKS + id % TURNS * LOOKS_PER_TURN;
    }

    /** Such a node does not wait for a busy stream, since rehearsing under it takes cores just when a cold cluster is shortest of them. */
    static boolean expectsLoad(Settings settings) {
        return settings.spinNs() > 0 || settings.lanes() >= LANES_FOR_THE_PEAK;
    }

    /** Takes one look, and is called once a second. A leader that carries a busy stream is warm by itself. */
    boolean isDue(NodeState state) {
        boolean isLevel = state.isReady(settings) && state.behindBytes() < settings.segmentBytes();
        boolean isBusy = state.role() == NodeState.Role.FOLLOWER && state.commit() - BUSY_BYTES_PER_LOOK >= commit;
        commit = state.commit();
        busyLooksLeft -= isLevel && isBusy ? 1 : 0;
        return isLevel && busyLooksLeft <= 0;
    }
}
