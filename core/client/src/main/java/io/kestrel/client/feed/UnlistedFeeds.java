package io.kestrel.client.feed;

import io.kestrel.client.Cluster;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The relays on this host that the cluster file does not name. They are known by the {@linkplain Cluster#streamName names} of their shared memory. */
final class UnlistedFeeds {
    private static final long LOOK_GAP_NS = TimeUnit.SECONDS.toNanos(1);
    private static final Pattern STREAM_NAME = Pattern.compile("(\\d{1,3}(?:\\.\\d{1,3}){3})-(\\d{1,5})\\.stream");

    private final Host host;

    private List<Long> found = List.of();
    private long lookDueNs = Long.MIN_VALUE;

    UnlistedFeeds(Host host) {
        this.host = host;
    }

    List<Long> besides(List<Long> listed, long nowNs) {
        if (nowNs >= lookDueNs) {
            lookDueNs = nowNs + LOOK_GAP_NS;
            List<String> known = listed.stream()
                    .map(feed -> Cluster.streamName(host.current(feed)))
                    .toList();
            found = host.memory().names().stream()
                    .filter(name -> !known.contains(name))
                    .map(STREAM_NAME::matcher)
                    .filter(name -> name.matches() && isTended(name.group(), nowNs))
                    .map(name -> Address.parse(name.group(1) + ":" + name.group(2)))
                    .toList();
        }
        return found;
    }

    /** A relay that was killed leaves its memory behind. */
    private boolean isTended(String name, long nowNs) {
        try (Memory.Region region = LocalStream.tryOpen(host.memory(), name)) {
            TermBuffers terms = region == null ? null : TermBuffers.attach(region.buffer());
            return terms != null && (terms.isCurrent(nowNs) || terms.isServed(nowNs));
        }
    }
}
