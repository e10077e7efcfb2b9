package io.kestrel.client;

import io.kestrel.log.Geometry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * A group's members that have no reader, in crowds that can share one. It is a multilevel feedback queue: a crowd that has had its turn
 * goes behind all that have not, so places that no source can supply keep nobody else out.
 */
final class MemberQueue {
    /** In order of priority. */
    enum Rank {
        LIVE,
        LIVE_SEARCH,
        REPLAY,
        SEARCH,
        RETRY;

        static final List<Rank> ALL = List.of(values());

        boolean isLive() {
            return this == LIVE || this == LIVE_SEARCH;
        }
    }

    /** @param aside null unless the crowd is one member that has been set aside */
    private record Key(MemberPlace.Start start, GroupMember aside) {}

    private final Map<Rank, SequencedMap<Key, List<GroupMember>>> crowds = new EnumMap<>(Rank.class);
    private final Geometry geometry;

    MemberQueue(Geometry geometry) {
        this.geometry = geometry;
    }

    boolean isEmpty() {
        return crowds.isEmpty();
    }

    void add(GroupMember member) {
        crowds.computeIfAbsent(rankOf(member), _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                        new Key(member.place.start(geometry), member.isAside ? member : null), _ -> new ArrayList<>())
                .add(member);
    }

    /** A member of the crowd that has been in that rank for longest; null if there is none. */
    GroupMember peek(Rank rank) {
        return crowds.containsKey(rank)
                ? crowds.get(rank).firstEntry().getValue().getFirst()
                : null;
    }

    /** Removes that crowd. */
    List<GroupMember> take(Rank rank) {
        List<GroupMember> crowd = crowds.get(rank).pollFirstEntry().getValue();
        crowds.values().removeIf(Map::isEmpty);
        return crowd;
    }

    List<GroupMember> members() {
        return crowds.values().stream()
                .flatMap(rank -> rank.values().stream())
                .flatMap(List::stream)
                .toList();
    }

    /** Removes them all. */
    List<GroupMember> drain() {
        List<GroupMember> all = members();
        crowds.clear();
        return all;
    }

    void dropEnded() {
        for (Map<Key, List<GroupMember>> rank : crowds.values()) {
            rank.values().forEach(crowd -> crowd.removeIf(GroupMember::hasEnded));
            rank.values().removeIf(List::isEmpty);
        }
        crowds.values().removeIf(Map::isEmpty);
    }

    private static Rank rankOf(GroupMember member) {
        if (member.place.isAtTheEnd() && !member.isAside) {
            return member.place.isFound() ? Rank.LIVE : Rank.LIVE_SEARCH;
        }
        return member.turnsGivenUp > 0 ? Rank.RETRY : member.place.isFound() ? Rank.REPLAY : Rank.SEARCH;
    }
}
