package io.kestrel.client.status;

import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.MemberList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What one node says of itself.
 *
 * @param leader the node that it follows, or -1
 * @param oldest the oldest position that it can serve
 * @param behindBytes how far it trails the leader's commit position
 * @param catchUpNs how long that should take to make up; 0 if it is not catching up or cannot tell
 * @param confirmed it leads, and a majority confirmed so after the inquiry: nothing beyond {@code commit} had been
 *     acknowledged before then
 * @param members the {@link io.kestrel.client.Cluster#membersChecksum} of its cluster file
 * @param streamId see {@link io.kestrel.log.StreamId}
 * @param history the position at which its history starts; 0 unless a loss has been accepted
 * @param differences by slot, the settings in which each peer that it hears differs from it
 */
public record NodeState(
        int node,
        Role role,
        int epoch,
        int leader,
        long commit,
        long durable,
        long oldest,
        long behindBytes,
        long catchUpNs,
        boolean confirmed,
        DiskState disk,
        long members,
        long streamId,
        long history,
        List<List<Setting>> differences,
        Map<Counter, Long> counters) {
    /** From a bit for each setting, by node. */
    public static List<List<Setting>> differences(int nodes, IntToLongFunction bits) {
        return IntStream.range(0, nodes)
                .mapToLong(bits)
                .mapToObj(Setting::fromBits)
                .toList();
    }

    /** The order is part of the wire format. */
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        RECOVERING,
        STANDBY
    }

    /** The settings in which the member with that ID differs from this node. */
    public List<Setting> differencesWith(int id) {
        int slot = MemberList.slotOf(id);
        return slot < differences.size() ? differences.get(slot) : List.of();
    }

    /** Whether it is further behind than a live follower ever needs to be, and whether or not it is gaining. */
    public boolean isCatchingUp(Settings settings) {
        return catchUpNs > 0 || behindBytes > settings.segmentBytes() / 2;
    }

    /** Whether it counts toward commit now, so that another node may be stopped; or, for a standby, whether it is level. */
    public boolean isReady(Settings settings) {
        return role == Role.LEADER
                || ((role == Role.FOLLOWER || role == Role.STANDBY) && leader >= 0 && !isCatchingUp(settings));
    }
}
