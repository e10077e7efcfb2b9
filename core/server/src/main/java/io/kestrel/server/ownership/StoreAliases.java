package io.kestrel.server.ownership;

import io.kestrel.archive.cold.Store;
import io.kestrel.transport.Host;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the entries of a list of stores that lead to the same place as an earlier entry: through a link, a second mount, or another
 * endpoint. No name shows that, and a true copy has equal objects, so a scratch object is written to one and looked for in the others.
 */
final class StoreAliases {
    private static final String PREFIX = "same-place.";

    private StoreAliases() {}

    /** Waits for the stores, and returns the objection to each such entry, by its index. An objection follows the store's name in a sentence. */
    static Map<Integer, String> find(List<Store> stores, Host host) {
        Map<Integer, String> objections = new TreeMap<>();
        for (int first = 0; first < stores.size() - 1; first++) {
            Store marked = stores.get(first);
            String name = PREFIX + HexFormat.of().toHexDigits(host.random().nextLong());
            marked.putMark(name, host.memory());
            try {
                for (int later = first + 1; later < stores.size(); later++) {
                    if (stores.get(later).has(name, host.memory())) {
                        objections.putIfAbsent(
                                later,
                                "is the same place as " + marked.location()
                                        + ", so the two would keep only one copy; list different stores in cold_store");
                    }
                }
            } finally {
                deleteIfAllowed(marked, name);
            }
        }
        return objections;
    }

    private static void deleteIfAllowed(Store store, String name) {
        try {
            store.delete(name);
        } catch (UncheckedIOException _) {
            // A write-once store keeps the byte, and nothing reads it again.
        }
    }
}
