package io.kestrel.client.feed;

import io.kestrel.client.Cluster;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.MembersDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Keeps a feed of every member among an {@link Upstream}'s sources. Its relays, and its order of preference, stay as they were given. */
final class MemberSources {
    private final MemberDirectory directory;
    private final SourceSelector selector;
    private final LongFunction<FeedSource> opener;
    private final RandomGenerator random;
    private final List<Long> given;

    /** The feeds of all members, past and present. */
    private final Set<Long> ofMembers = new HashSet<>();

    private long version = -1;

    MemberSources(
            MemberDirectory directory,
            SourceSelector selector,
            LongFunction<FeedSource> opener,
            RandomGenerator random) {
        this.directory = directory;
        this.selector = selector;
        this.opener = opener;
        this.random = random;
        this.given =
                Arrays.stream(selector.sources).map(source -> source.address).toList();
    }

    void forget() {
        directory.forget();
    }

    /** Takes the open datagram. */
    void onMembers(Wire wire) {
        directory.learn(MemberDirectory.readDatagram(wire, new MembersDecoder()));
    }

    /** Takes in any change, and returns the version of the list. The active source stays even if its node has left, as it is in use. */
    long update() {
        directory.learnFromProgram();
        Cluster cluster = directory.cluster();
        if (cluster.memberList().version() != version) {
            // After a format, a former member may be the only source that has answered for the new stream.
            boolean isLater = cluster.memberList().version() > version;
            version = cluster.memberList().version();
            List<Long> present = cluster.memberFeeds();
            List<Long> ofStandbys = cluster.memberList().standbyIds().stream()
                    .map(cluster::feedAddress)
                    .toList();
            ofMembers.addAll(present);
            List<FeedSource> sources = new ArrayList<>(List.of(selector.sources));
            sources.removeIf(source -> isLater
                    && source != selector.active()
                    && ofMembers.contains(source.address)
                    && !present.contains(source.address));
            List<Long> added = new ArrayList<>(present);
            sources.forEach(source -> added.remove(source.address));
            if (!selector.keepsOrder) {
                Collections.shuffle(added, random);
            }
            added.forEach(feed -> sources.add(opener.apply(feed)));
            sources.forEach(source ->
                    source.isLastResort = ofStandbys.contains(source.address) && !given.contains(source.address));
            selector.sources = sources.toArray(FeedSource[]::new);
        }
        return version;
    }
}
