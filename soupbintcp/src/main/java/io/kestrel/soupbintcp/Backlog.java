package io.kestrel.soupbintcp;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;

/**
 * Accepts connections, and dates them. The kernel goes on making connections while this process is paused or cannot accept, and
 * does not say when. So those that may have waited are dated from the start of that stall.
 */
final class Backlog {
    private static final int LOOK_MS = 25;
    private static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ServerSocket listener;
    private final int places;

    private long lookedNs = System.nanoTime();
    private long stalledNs;
    /** How many of the next connections may have waited since {@code stalledNs}. */
    private int waiting;

    Backlog(ServerSocket listener, int places) {
        this.listener = listener;
        this.places = places;
    }

    Link accept() throws IOException {
        listener.setSoTimeout(LOOK_MS);
        while (true) {
            try {
                Socket socket = listener.accept();
                noteLook();
                if (waiting == 0) {
                    return new Link(socket);
                }
                waiting--;
                return new Link(socket, stalledNs);
            } catch (SocketTimeoutException e) {
                waiting = 0;
                noteLook();
            }
        }
    }

    private void noteLook() {
        long nowNs = System.nanoTime();
        if (nowNs - lookedNs > STALL_NS) {
            stalledNs = waiting == 0 ? lookedNs : stalledNs;
            // Linux queues one more than it is asked to, and another may just have been taken.
            waiting = places + 2;
        }
        lookedNs = nowNs;
    }
}
