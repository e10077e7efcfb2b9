package io.kestrel.server;

import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.Tiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The librarians that may wait for the cold tier. They have threads and a queue of their own, so that a slow store
 * holds up only those who need it.
 */
final class Annex {
    private static final int MAX_WAITING = 128;

    private final ColdTier tier;
    private final Queue<Errand<?>> errands = new ConcurrentLinkedQueue<>();
    private final List<Librarian> librarians = new ArrayList<>();

    Annex(Context node, Resources resources, Storage storage, ColdTier tier, Store store) {
        this.tier = tier;
        for (int i = 0; i < node.settings().cold().streams(); i++) {
            ColdReader cold = new ColdReader(store, node.geometry(), node.host().memory());
            Tiers tiers = new Tiers(storage.segments, tier, cold, node.counters());
            StreamReader reader = new StreamReader(storage.terms, tiers, node.geometry());
            librarians.add(Librarian.ofAnnex(node.host(), resources.network(), reader, errands, i));
        }
    }

    List<Librarian> librarians() {
        return librarians;
    }

    long oldest() {
        return tier.start();
    }

    /** Refuses the errand at once if too many wait. */
    void take(Errand<?> errand) {
        errand.markCold();
        if (errands.size() >= MAX_WAITING) {
            errand.refuse();
            return;
        }
        errands.add(errand);
        for (int i = 0; i < librarians.size(); i++) {
            librarians.get(i).network().wake();
        }
    }
}
