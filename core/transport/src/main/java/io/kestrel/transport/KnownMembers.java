package io.kestrel.transport;

import io.kestrel.log.MemberList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** For each cluster, the latest committed list of members that any part of one program has learned. Any thread may use it. */
public final class KnownMembers {
    /** A restored copy of a cluster has the same ID, and other founders. */
    private record Name(long clusterId, long foundersChecksum) {}

    private final Map<Name, AtomicReference<MemberList>> lists = new ConcurrentHashMap<>();

    /** The place for that cluster's list. It holds null until a list has been learned. */
    public AtomicReference<MemberList> of(long clusterId, long foundersChecksum) {
        return lists.computeIfAbsent(new Name(clusterId, foundersChecksum), _ -> new AtomicReference<>());
    }
}
