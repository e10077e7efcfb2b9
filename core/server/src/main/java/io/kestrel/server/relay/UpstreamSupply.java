package io.kestrel.server.relay;

import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.replay.Sweep;

/** Fills a relay's {@link Sweep} from its sources, over a session of its own, so that the relay stays current meanwhile. */
final class UpstreamSupply implements Sweep.Supply {
    private final Upstream upstream;
    private final TermBuffers terms;
    private final Chain chain;
    private final int windowBytes;

    UpstreamSupply(Upstream upstream, Geometry geometry, TermBuffers terms, long start, long nowNs) {
        this.upstream = upstream;
        this.terms = terms;
        this.chain = new Chain(geometry);
        this.windowBytes = RelayReceiver.windowBytes(geometry);
        chain.startAt(start);
        upstream.markAsSweep();
        upstream.keepToStream(terms.streamId());
        upstream.keepTo(terms.historyId());
        upstream.follow(terms.ring(), start, nowNs);
    }

    @Override
    public long fill(long limit, long nowNs) {
        long end = upstream.isFarFromSource() ? limit : Math.min(limit, chain.position() + windowBytes);
        terms.reserve(end);
        upstream.poll(end, nowNs);
        Ring ring = terms.ring();
        Chain.Link link;
        do {
            link = chain.extend(ring.buffer(), ring.offset(chain.position()), upstream.received() - chain.position());
        } while (link == Chain.Link.JOINED);
        if (upstream.isBroken(link, chain.position())) {
            upstream.distrust(chain.position(), nowNs);
        }
        // The riders learn why by themselves, and should not wait for that.
        return upstream.diagnosis().seemsGone() ? -1 : chain.position();
    }

    @Override
    public CommitTimes commitTimes() {
        return upstream.commitTimes();
    }

    @Override
    public boolean stop() {
        upstream.close();
        return true;
    }
}
