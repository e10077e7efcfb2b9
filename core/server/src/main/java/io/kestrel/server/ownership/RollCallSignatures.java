package io.kestrel.server.ownership;

import io.kestrel.consensus.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The part of a roll call by which cleared nodes without a leader show that they run: a counter for each slot, which that node raises at every look.
 *
 * <p>A majority must go on using the store though one of its nodes is cut off. So once the caller has a leader, a signature counts only if
 * the caller's own cluster has an uncleared node in that slot. There are then two nodes with one ID, and the signer was there first.
 */
final class RollCallSignatures {
    /** The call's number, and a byte for each slot. */
    static final int CALL_BYTES = Long.BYTES + Membership.SLOTS;

    private static final long PEER_IS_REMEMBERED_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int UNSIGNED = 0;

    /** By the store's place in the list, the counters as last read. */
    private final Map<Integer, byte[]> counters = new HashMap<>();
    /** By slot, when that peer last said that it is not cleared. */
    private final Map<Integer, Long> unclearedNs = new ConcurrentHashMap<>();

    private int signers;

    static void sign(UnsafeBuffer call, int slot) {
        call.putByte(Long.BYTES + slot, (byte) (Math.floorMod(call.getByte(Long.BYTES + slot), Byte.MAX_VALUE) + 1));
    }

    /** For any thread. */
    void onUnclearedPeer(int slot, long nowNs) {
        unclearedNs.put(slot, nowNs);
    }

    void onRead(int storeNumber, UnsafeBuffer call) {
        byte[] last = counters.computeIfAbsent(storeNumber, _ -> new byte[Membership.SLOTS]);
        for (int slot = 0; slot < last.length; slot++) {
            byte counter = call.getByte(Long.BYTES + slot);
            signers |= counter != UNSIGNED && counter != last[slot] ? Membership.setOf(slot) : 0;
            last[slot] = counter;
        }
    }

    /** Whether a node that may be of another copy of the cluster has signed since this was last asked. */
    boolean takeObjection(int ownSlot, boolean hasLeader, long nowNs) {
        boolean objects = false;
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            boolean isTwin =
                    slot == ownSlot || unclearedNs.getOrDefault(slot, Long.MIN_VALUE) > nowNs - PEER_IS_REMEMBERED_NS;
            objects |= Membership.contains(signers, slot) && (isTwin || !hasLeader);
        }
        signers = 0;
        return objects;
    }
}
