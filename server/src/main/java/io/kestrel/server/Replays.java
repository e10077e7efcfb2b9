package io.kestrel.server;

import io.kestrel.transport.Grant;
import java.util.function.Function;

/**
 * A feed's stride caches. Relays and peers have their own, so that they never queue behind the crowd that they could
 * be serving; so has the cold tier, so that reads which wait for the store cannot take every slot; and so have readers
 * on this host, whose cache is in shared memory.
 */
record Replays(StrideCache ofSubscribers, StrideCache ofCopies, StrideCache cold, StrideCache lent, Lender lender) {
    Replays(Function<StrideCache.Space, StrideCache> caches, StrideCache.Space own, Lender lender) {
        this(caches.apply(own), caches.apply(own), caches.apply(own), caches.apply(lender), lender);
    }

    StrideCache warm(Grant grant) {
        return grant.keepsCopy() ? ofCopies : ofSubscribers;
    }

    void serve(long nowNs) {
        ofCopies.serve(nowNs);
        lent.serve(nowNs);
        ofSubscribers.serve(nowNs);
        cold.serve(nowNs);
    }
}
