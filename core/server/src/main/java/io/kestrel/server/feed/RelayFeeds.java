package io.kestrel.server.feed;

import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;

/** A relay's feeds, as seen by the one thread that fills its term buffers. */
public final class RelayFeeds {
    /** Only bytes that arrive while digests are on get one, so a lull must not turn them off before the next burst. */
    private static final long DIGESTS_LINGER_NS = TimeUnit.SECONDS.toNanos(2);

    private final Feed[] feeds;
    private final long digestBytesPerSecond;
    private long digestsUntilNs = Long.MIN_VALUE;

    public RelayFeeds(List<Feed> feeds, long digestBytesPerSecond) {
        this.digestBytesPerSecond = digestBytesPerSecond;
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

    /** The term buffers start again, at any position. */
    public void onRestart() {
        feeds[0].digests.clear();
    }

    /** That range has been verified, and is about to be published. */
    public void beforePublishing(long from, long to, long nowNs) {
        for (Feed feed : feeds) {
            digestsUntilNs = feed.bytesPerSecond > digestBytesPerSecond ? nowNs + DIGESTS_LINGER_NS : digestsUntilNs;
        }
        if (nowNs < digestsUntilNs) {
            feeds[0].digests.extend(from, to);
        } else {
            feeds[0].digests.clear();
        }
    }

    public void onPublished() {
        for (Feed feed : feeds) {
            feed.onPublished();
        }
    }

    /** This relay's ID, and then those of the relays that its stream has come through. The caller must not change the array afterwards. */
    public void setRelays(int[] path) {
        for (Feed feed : feeds) {
            feed.setRelays(path);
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
