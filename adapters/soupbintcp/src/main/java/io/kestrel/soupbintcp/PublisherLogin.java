package io.kestrel.soupbintcp;

import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.Holder;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Tenure;
import io.kestrel.client.UnsettledOpeningException;
import io.kestrel.soupbintcp.PublisherName.Kind;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Open.Resumer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides what a publisher's login does. A login carries no time, so one that its client gave up long ago looks like a live
 * one. A login therefore displaces a publisher only by compare-and-set: its session name must stand for that publisher's
 * opening. Any other login changes nothing, and is at most given the name with which to log in again.
 *
 * <p>A login has no nonce either. A client whose Login Accepted was lost comes back with the name before, and so does one that has been
 * replaced. They differ in whether the newer session has a client. So a login by name opens as {@link Resumer#UNHEARD}, and its client's
 * first packet has it confirmed in the log, by one more fence under the same name. The name before is fenced from then on, and is given
 * the newer one only if that session has ended unheard. verification/model/login.pml checks this.
 */
final class PublisherLogin {
    sealed interface Result {}

    record Opened(Publishing session) implements Result {}

    /** The client is to log in again with that name and number. */
    record Redirected(PublisherName name, long number) implements Result {}

    /** A live client sends a heartbeat each second, so it has been heard by then. */
    private static final long UNHEARD_PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long LOOK_MS = 50;

    private final Kestrel kestrel;
    private final PublisherName name;
    /** 0 for the client's next unused number. */
    private final long requested;

    PublisherLogin(Kestrel kestrel, PublisherName name, long requested) {
        this.kestrel = kestrel;
        this.name = name;
        this.requested = requested;
    }

    /** @throws KestrelException if the login is to be rejected */
    Result run() throws InterruptedException {
        Tenure tenure = kestrel.tenure(name.client());
        Holder holder = tenure.holder();
        if (holder.kind() != HolderQuery.Kind.NOBODY && !namesHolder(tenure)) {
            return redirect(tenure);
        }
        boolean isUnheard = name.kind() == Kind.SESSION && tenure.knowsNonces();
        // If there is nobody to resume, the leader says why.
        Gateway gateway = name.kind() == Kind.SESSION
                ? kestrel.resume(holder, requested, isUnheard ? Resumer.UNHEARD : Resumer.SUCCESSOR)
                : kestrel.takeOver(holder, requested);
        try {
            Holder own = gateway.holder();
            Supplier<Gateway> onceHeard = () -> isUnheard ? kestrel.resume(own, 0, Resumer.SAME_PROGRAM) : gateway;
            return new Opened(
                    new Publishing(onceHeard, PublisherName.of(Kind.SESSION, own), firstNumber(own.lastSequenced())));
        } catch (KestrelException e) {
            if (e instanceof UnsettledOpeningException || gateway.endedBy().orElse(null) != Failure.FENCED) {
                throw e;
            }
            // Another opening came first, perhaps by an earlier login of this very client.
            return redirect(kestrel.tenure(name.client()));
        }
    }

    private boolean namesHolder(Tenure tenure) {
        boolean isConfirmed = name.kind() == Kind.SESSION
                && tenure.resumer() == Resumer.SAME_PROGRAM
                && name.precedes(tenure.holder(), 1);
        return isConfirmed || (name.kind() != Kind.CLIENT_ID && name.isCurrent(tenure.holder()));
    }

    /** Only the newest name opens a session, so a client is at most one session behind. That one may have taken two fences. */
    private boolean precedesUnheardSession(Tenure tenure) {
        return name.kind() == Kind.SESSION
                && tenure.resumer() == Resumer.UNHEARD
                && (name.precedes(tenure.holder(), 1) || name.precedes(tenure.holder(), 2));
    }

    private Redirected redirect(Tenure first) throws InterruptedException {
        long deadlineNs = System.nanoTime() + UNHEARD_PATIENCE_NS;
        Tenure tenure = first;
        while (precedesUnheardSession(tenure) && !tenure.hasDeparted()) {
            if (System.nanoTime() - deadlineNs >= 0) {
                return new Redirected(name, firstNumber(tenure.holder().lastSequenced()));
            }
            Thread.sleep(LOOK_MS);
            tenure = kestrel.tenure(name.client());
        }
        Holder holder = tenure.holder();
        Kind kind = switch (name.kind()) {
            case SESSION -> {
                if (namesHolder(tenure) || precedesUnheardSession(tenure)) {
                    yield Kind.SESSION;
                }
                throw new KestrelException(
                        !tenure.knowsNonces() && name.precedes(holder, 1)
                                ? "Cannot publish as client " + name.client() + ": " + Failure.OPEN_AGAIN.reason()
                                        + " with the client ID."
                                : "fenced " + requested + ": " + Failure.FENCED.reason() + ".");
            }
            case OFFER_AT_NEXT -> Kind.OFFER_AT_NEXT;
            case OFFER, CLIENT_ID -> requested == 0 ? Kind.OFFER_AT_NEXT : Kind.OFFER;
        };
        long unused = holder.lastSequenced() + 1;
        if (requested > unused) {
            throw new KestrelException("Cannot publish as client " + name.client() + ": " + Failure.SKIPS_AHEAD.reason()
                    + "; the client's next number is " + unused + ".");
        }
        return new Redirected(PublisherName.of(kind, holder), firstNumber(holder.lastSequenced()));
    }

    private long firstNumber(long lastSequenced) {
        return requested == 0 || name.kind() == Kind.OFFER_AT_NEXT ? lastSequenced + 1 : requested;
    }
}
