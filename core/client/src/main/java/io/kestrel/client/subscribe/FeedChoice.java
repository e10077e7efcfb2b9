package io.kestrel.client.subscribe;

import io.kestrel.client.Cluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Where one subscriber may read.
 *
 * @param asked the feeds to ask over UDP, which always include a node's
 * @param mapped the feeds whose shared memory to look for
 * @param mayUseAnyNode false if the subscriber is kept to the nodes that it named
 */
public record FeedChoice(List<Long> asked, boolean wantsRelay, List<Long> mapped, boolean mayUseAnyNode) {
    private static final int MAX_RELAYS = 3;

    /** {@code named} is as in {@link io.kestrel.client.Subscriber.Options#feeds}. */
    public static FeedChoice of(Cluster cluster, List<Long> named, RandomGenerator random) {
        List<Long> ofNodes = cluster.feeds(0, random);
        List<Long> asked = new ArrayList<>(named.isEmpty() ? cluster.feeds(MAX_RELAYS, random) : named);
        boolean wantsRelay = !cluster.memberFeeds().containsAll(asked);
        boolean namesNoNode = Collections.disjoint(named, cluster.memberFeeds());
        if (namesNoNode && !named.isEmpty()) {
            if (named.size() == 1) {
                // Otherwise each subscriber on the host of a relay that dies would fetch its own copy from the nodes.
                List<Long> others = new ArrayList<>(cluster.relays());
                others.removeAll(named);
                Collections.shuffle(others, random);
                asked.addAll(others.subList(0, Math.min(MAX_RELAYS - 1, others.size())));
            }
            asked.addAll(ofNodes);
        }
        return new FeedChoice(
                asked,
                wantsRelay,
                named.isEmpty()
                        ? Stream.concat(
                                        cluster.feeds(Integer.MAX_VALUE, random).stream(),
                                        cluster.memberFeeds().stream())
                                .distinct()
                                .toList()
                        : named,
                namesNoNode);
    }
}
