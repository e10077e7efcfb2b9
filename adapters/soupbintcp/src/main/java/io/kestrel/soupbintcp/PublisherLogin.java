package io.kestrel.soupbintcp;

import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.Holder;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.UnsettledOpeningException;
import io.kestrel.soupbintcp.PublisherName.Kind;
import io.kestrel.transport.HolderQuery;

/**
 * Decides what a publisher's login does. A login carries no time, so one that its client gave up long ago looks like a live
 * one. A login therefore displaces a publisher only by compare-and-set: its session name must stand for that publisher's
 * opening. Any other login changes nothing, and is at most given the name with which to log in again.
 */
final class PublisherLogin {
    sealed interface Result {}

    record Opened(Publishing session) implements Result {}

    /** The client is to log in again with that name and number. */
    record Redirected(PublisherName name, long number) implements Result {}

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
    Result run() {
        Holder holder = kestrel.holder(name.client());
        boolean resumes = name.kind() == Kind.SESSION;
        boolean isVacant = holder.kind() == HolderQuery.Kind.NOBODY;
        boolean namesHolder = name.kind() != Kind.CLIENT_ID && name.isCurrent(holder);
        if (!isVacant && !namesHolder) {
            return redirect(holder);
        }
        // If there is nobody to resume, the leader says why.
        Gateway gateway = resumes ? kestrel.resume(holder, requested) : kestrel.takeOver(holder, requested);
        try {
            PublisherName next = PublisherName.of(Kind.SESSION, gateway.holder());
            return new Opened(new Publishing(gateway, next, firstNumber(gateway.lastSequenced())));
        } catch (KestrelException e) {
            if (e instanceof UnsettledOpeningException || gateway.endedBy().orElse(null) != Failure.FENCED) {
                throw e;
            }
            // Another opening came first, perhaps by an earlier login of this very client.
            return redirect(kestrel.holder(name.client()));
        }
    }

    private Redirected redirect(Holder holder) {
        Kind kind = switch (name.kind()) {
            case SESSION -> {
                // A client is never more than one session behind, as only the newest name opens another.
                if (!name.isCurrent(holder) && !name.wasResumedBy(holder)) {
                    throw new KestrelException("fenced " + requested + ": " + Failure.FENCED.reason() + ".");
                }
                yield Kind.SESSION;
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
