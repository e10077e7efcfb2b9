package io.kestrel.server.feed;

import io.kestrel.log.Counter;
import java.util.List;

/** A relay's feeds, as seen by the one thread that fills its term buffers. */
public final class RelayFeeds {
    private final Feed[] feeds;
    private final int readersToShareDigests;

    public RelayFeeds(List<Feed> feeds, int readersToShareDigests) {
        this.readersToShareDigests = readersToShareDigests;
        this.feeds = feeds.toArray(Feed[]::new);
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
    public void beforePublishing(long from, long to) {
        if (feeds[0].counters.get(Counter.SUBSCRIBERS) >= readersToShareDigests) {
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
