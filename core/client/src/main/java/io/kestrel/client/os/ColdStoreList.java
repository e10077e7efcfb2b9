package io.kestrel.client.os;

import static io.kestrel.client.os.SettingsTable.require;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.Settings.ColdStore;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The settings that name the cold stores. Each is one value or a list, and one endpoint or profile applies to every store. */
final class ColdStoreList {
    private static final String STORE = "cold_store";
    private static final String ENDPOINT = "cold_endpoint";
    private static final String PROFILE = "cold_profile";

    private ColdStoreList() {}

    static void describe(List<ColdStore> stores, Map<String, String> into) {
        into.put(STORE, format(stores, ColdStore::location));
        into.put(ENDPOINT, format(stores, ColdStore::endpoint));
        into.put(PROFILE, format(stores, ColdStore::profile));
    }

    static List<ColdStore> parse(Map<String, String> values) {
        List<String> locations = values.get(STORE).isEmpty() ? List.of() : items(values, STORE, 1);
        List<String> endpoints = items(values, ENDPOINT, locations.size());
        List<String> profiles = items(values, PROFILE, locations.size());
        require(
                locations.stream().allMatch(location -> location.matches("/.*|s3://[^/]+(/.*)?")),
                "cold_store must be an absolute path, or s3://BUCKET/PREFIX, or a list of those.");
        require(
                items(values, ENDPOINT, 1).stream()
                        .allMatch(endpoint -> endpoint.matches("|https?://[\\w.:/\\[\\]-]+")),
                "cold_endpoint must be a URL, such as https://s3.example.com.");
        require(
                locations.size() <= Settings.Cold.MAX_STORES,
                "cold_store lists " + locations.size() + " stores; list at most " + Settings.Cold.MAX_STORES + ".");
        require(
                endpoints.size() == locations.size() && profiles.size() == locations.size(),
                "a list in cold_endpoint or cold_profile must be as long as cold_store; write \"\" for a store that needs none.");
        List<ColdStore> stores = IntStream.range(0, locations.size())
                .mapToObj(i -> new ColdStore(locations.get(i), endpoints.get(i), profiles.get(i)))
                .toList();
        require(
                stores.stream().map(ColdStoreList::normalised).distinct().count() == stores.size(),
                "cold_store lists the same store twice, which would keep only one copy; list different stores.");
        return stores;
    }

    private static String format(List<ColdStore> stores, Function<ColdStore, String> part) {
        List<String> texts = stores.stream().map(part).toList();
        return texts.size() > 1 ? Toml.array(texts) : String.join("", texts);
    }

    /** A single value stands for that many items. Stores with only a comma between them would pass for one, so they are refused. */
    private static List<String> items(Map<String, String> values, String name, int countIfSingle) {
        String value = values.get(name);
        if (!value.matches("(?s)\\[.*|.*,\\s*(/|s3://).*")) {
            return Collections.nCopies(countIfSingle, value);
        }
        return Toml.texts(value)
                .orElseThrow(() -> new KestrelException(
                        name + " cannot be " + value + "; write a list as [\"FIRST\", \"SECOND\"]."));
    }

    private static String normalised(ColdStore store) {
        String service = store.location().startsWith("/") ? "" : store.endpoint() + "/";
        return (service + store.location() + "/").replaceAll("(/\\.?)+/", "/");
    }
}
