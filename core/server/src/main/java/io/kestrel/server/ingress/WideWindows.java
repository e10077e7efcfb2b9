package io.kestrel.server.ingress;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.UdpPipe;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Lends a lane's few large rings to the sessions that need them most. This is TCP's receive window auto-tuning, with a bound on
 * the memory that all sessions together can cause.
 *
 * <p>A session's bytes pass two buffers: its window, and its allowance at the sequencer. Each carries one filling in a round trip,
 * which lasts as long as the path, or as any thread on it waits for a core. So both are widened together: see
 * journal/a-backlog-on-a-busy-host.md.
 */
final class WideWindows {
    private static final int LOANS_PER_LANE = 4;
    private static final int WINDOWS_PER_LOAN = 8;

    /** A loan changes hands only for this many times the holder's need, so that two like sessions do not take turns. */
    private static final int NEED_TO_DISPLACE = 2;

    private static final Comparator<Loan> BY_NEED = Comparator.comparingLong(Loan::needBytes);

    private static final class Loan {
        /** Null until the first holder. */
        PublisherSession holder;

        Ring window;
        Ring queue;

        long needBytes() {
            return holder == null ? 0 : holder.needBytes();
        }
    }

    private final Memory memory;
    private final int windowBytes;
    private final Loan[] loans = new Loan[LOANS_PER_LANE];

    WideWindows(Memory memory, int windowBytes) {
        this.memory = memory;
        this.windowBytes = windowBytes;
        Arrays.setAll(loans, _ -> new Loan());
    }

    /** The size of a wide ring where the usual window is as given. It is no larger if that is wide already. */
    static int wideBytes(int windowBytes) {
        return Math.max(windowBytes, (int) Math.min((long) WINDOWS_PER_LOAN * windowBytes, UdpPipe.WIDE_WINDOW_BYTES));
    }

    /** Moves the loans to match the sessions' needs. A slot may be null. */
    void sweep(List<PublisherSession> slots, Lane lane) {
        for (int slot = 0; slot < slots.size() && wideBytes(windowBytes) > windowBytes; slot++) {
            PublisherSession session = slots.get(slot);
            if (session != null && !session.isWide() && session.needBytes() >= windowBytes / 2) {
                lendTo(session, lane);
            }
        }
    }

    private void lendTo(PublisherSession session, Lane lane) {
        Arrays.sort(loans, BY_NEED);
        // The slot's queue may still lie in the ring of an earlier session, and with a backlog it would never leave it.
        for (Loan loan : loans) {
            if (loan.holder != null && loan.holder.slot == session.slot) {
                lend(loan, session, lane);
                return;
            }
        }
        for (Loan loan : loans) {
            if (loan.holder == null) {
                loan.window = new Ring(memory.allocateForSession(wideBytes(windowBytes)));
                loan.queue = new Ring(memory.allocateForSession(wideBytes(windowBytes)));
            } else if (session.needBytes() < NEED_TO_DISPLACE * loan.needBytes() || !loan.holder.tryNarrow()) {
                continue;
            } else {
                lane.markDirty(loan.holder);
            }
            lend(loan, session, lane);
            return;
        }
    }

    private static void lend(Loan loan, PublisherSession session, Lane lane) {
        loan.holder = session;
        session.widen(loan.window, loan.queue);
        lane.markDirty(session);
    }
}
