package io.kestrel.server.feed;

import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** A relay's feeds, as seen by the one thread that fills its term buffers. */
public final class RelayFeeds {

    private final Feed[] feeds;

    public RelayFeeds(List<Feed> feeds) {
        this.feeds = feeds.toArray(Feed[]::new);
        FeedBalancer[] group = new FeedBalancer[feeds.size() > 1 ? feeds.size() : 0];
        ConcurrentMap<Long, FeedBalancer> owners = new ConcurrentHashMap<>();
        for (int i = 0; i < group.length; i++) {
            group[i] = new FeedBalancer(feeds.get(i), group, owners);
            feeds.get(i).balancer = group[i];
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

    /** This relay's ID, and then those of the relays that its stream has come through. The caller must not change the array afterwards. */
    public void setRelays(int[] path) {
        for (Feed feed : feeds) {
            feed.offers.relays = path;
        }
    }

    /** The feed from which the relay takes the stream. */
    public void setSource(long address) {
        for (Feed feed : feeds) {
            ((RelayAuth) feed.auth).setSource(address);
        }
    }

    public void setSourceIsInTouch(boolean isInTouch) {
        for (Feed feed : feeds) {
            feed.revocationGuard.setSourceIsInTouch(isInTouch);
        }
    }
}
