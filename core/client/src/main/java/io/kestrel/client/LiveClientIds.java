package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The client IDs for which a {@link GatewayWorker} has a gateway that has not ended. An ID counts once, as an earlier gateway may never
 * learn that it was fenced. The earlier ones are kept all the same, as a later one may end without having fenced them.
 */
final class LiveClientIds {
    /** Each list is touched only under the map's lock for its key. */
    private final Map<Integer, List<GatewayState>> gateways = new ConcurrentHashMap<>();

    /** Any thread. */
    void add(GatewayState gateway) {
        gateways.compute(gateway.client, (_, earlier) -> {
            List<GatewayState> all = earlier == null ? new ArrayList<>() : earlier;
            all.add(gateway);
            return all;
        });
    }

    void removeEnded() {
        for (Integer client : gateways.keySet()) {
            gateways.computeIfPresent(client, (_, all) -> {
                all.removeIf(gateway -> gateway.endedBy().isPresent());
                return all.isEmpty() ? null : all;
            });
        }
    }

    int count() {
        return gateways.size();
    }
}
