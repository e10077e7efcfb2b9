package io.kestrel.server.feed;

import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** A relay's feeds, as seen by the one thread that fills its term buffers. */
public final class RelayFeeds {

    public final FeedGroup group;

    private final Feed[] feeds;

    public RelayFeeds(List<Feed> feeds) {
        this.feeds = feeds.toArray(Feed[]::new);
        this.group = feeds.getFirst().feedGroup;
        FeedBalancer[] balancers = new FeedBalancer[feeds.size() > 1 ? feeds.size() : 0];
        ConcurrentMap<Long, FeedBalancer> owners = new ConcurrentHashMap<>();
        for (int i = 0; i < balancers.length; i++) {
            balancers[i] = new FeedBalancer(feeds.get(i), balancers, owners);
            feeds.get(i).balancer = balancers[i];
        }
    }

    /** Whether the relay has so many readers that it gains nothing by hearing of bytes at once. */
    public boolean gather() {
        for (Feed feed : feeds) {
            if (feed.gathers()) {
                return true;
            }
        }
        return false;
    }

    public void onPublished() {
        for (Feed feed : feeds) {
            feed.onPublished();
        }
    }
}
