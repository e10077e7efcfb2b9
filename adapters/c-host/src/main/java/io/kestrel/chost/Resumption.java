package io.kestrel.chost;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Holder;
import io.kestrel.client.Publisher;
import io.kestrel.transport.HolderQuery;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes the place of a gateway that an earlier session has opened, and never fences another. That session may have died just after a resume of its own,
 * so the saved generation may be out of date. This asks who has the client ID, and if that is still the same gateway, replaces it by compare-and-set.
 *
 * <p>Only a holder that the library has saved is ever replaced. So a gateway is at most one generation ahead of its library.
 */
final class Resumption {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Connection connection;
    private final Publisher.Listener listener;
    private final Consumer<Holder> library;
    private Holder saved;
    private CompletableFuture<Holder> question;
    private Publisher attempt;
    private long askDueNs = Long.MIN_VALUE;

    /** @param library is given a holder to save in place of {@code saved} */
    Resumption(Connection connection, Holder saved, Publisher.Listener listener, Consumer<Holder> library) {
        this.library = library;
        this.connection = connection;
        this.saved = saved;
        this.listener = listener;
    }

    /**
     * Returns the publisher once it is open or has ended for good, and until then null.
     *
     * @param isSaved whether the library has read every holder that it was given
     */
    Publisher poll(long nowNs, boolean isSaved) {
        if (attempt != null) {
            Failure end = attempt.endedBy().orElse(null);
            // Whoever overtook it may be another twin, or an earlier attempt of this very gateway.
            if (end == Failure.FENCED
                    || (end == Failure.OPEN_AGAIN && !attempt.isNotResumed())
                    || end == Failure.FULL) {
                attempt = null;
                askDueNs = nowNs + RETRY_NS;
            }
        } else if (question == null) {
            question = nowNs >= askDueNs && isSaved ? connection.askHolder(saved.client()) : null;
        } else if (question.isDone()) {
            Holder present = expected(saved, question.join());
            question = null;
            if (present.kind() == HolderQuery.Kind.TWINS || present.generation() == saved.generation()) {
                attempt = connection.resume(present, listener);
            } else {
                saved = present;
                library.accept(saved);
            }
        }
        return attempt == null || attempt.state() == Publisher.State.OPENING ? null : attempt;
    }

    /**
     * The holder to replace. It has the saved last number and age, so the leader checks for a rollback, and for a freed ID.
     *
     * @throws Ending unless the present holder is the saved gateway, or the resumption that followed it
     */
    static Holder expected(Holder saved, Holder present) {
        boolean isGone = present.kind() == HolderQuery.Kind.NOBODY || present.generation() < saved.generation();
        if (present.history() != saved.history() || present.lastSequenced() < saved.lastSequenced()) {
            throw Ending.of(saved.client(), Failure.LOST);
        }
        if (isGone) {
            throw Ending.of(saved.client(), saved.lastSequenced() > 0 ? Failure.LOST : Failure.OPEN_AGAIN);
        }
        boolean wereTwins = saved.kind() == HolderQuery.Kind.TWINS;
        boolean hasOwnCode = !wereTwins && present.resumeCode() == saved.resumeCode();
        boolean isSame = switch (present.kind()) {
            case TWINS -> wereTwins;
            case RESUMED_GATEWAY -> hasOwnCode && present.generation() - saved.generation() <= 1;
            default -> hasOwnCode && present.generation() == saved.generation();
        };
        if (!isSame) {
            throw Ending.of(saved.client(), Failure.FENCED);
        }
        return new Holder(
                present.client(),
                present.kind(),
                present.history(),
                present.generation(),
                present.resumeCode(),
                saved.lastSequenced(),
                present.askedNs(),
                saved.predatesRaise());
    }
}
