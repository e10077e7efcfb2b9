package io.kestrel.server;

import io.kestrel.transport.Grant;
import java.util.function.Supplier;

/**
 * A feed's stride caches. Relays and peers have their own, so that they never queue behind the crowd that they could
 * be serving; so has the cold tier, so that reads which wait for the store cannot take every slot.
 */
record Replays(StrideCache ofSubscribers, StrideCache ofCopies, StrideCache cold) {
    Replays(Supplier<StrideCache> caches) {
        this(caches.get(), caches.get(), caches.get());
    }

    StrideCache warm(Grant grant) {
        return grant.role() == Grant.Role.NODE || grant.role() == Grant.Role.RELAY ? ofCopies : ofSubscribers;
    }

    void serve(long nowNs) {
        ofCopies.serve(nowNs);
        ofSubscribers.serve(nowNs);
        cold.serve(nowNs);
    }
}
