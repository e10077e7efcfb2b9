package io.kestrel.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One version of the cluster's list of members. A <i>voter</i> counts toward majorities, and a <i>standby</i> only keeps a copy.
 *
 * <p>An ID is never used twice. Arrays by node have {@link #SLOTS} entries, and a member's <i>slot</i> in them is its ID modulo that
 * number. So a new member gets the lowest unused ID whose slot is free.
 *
 * @param version 0 for the founders' list, which is in no log. Each change raises it, and past the ID of the present {@link History}
 * @param nextId no member has ever had this ID, or a higher one
 * @param members in the order of their IDs
 */
public record MemberList(long version, int nextId, List<Member> members) {
    public static final int SLOTS = 8;

    /** The longest that a list may be when it is written, so that it fits a datagram of the least MTU. */
    public static final int MAX_BYTES = 400;

    private static final int NEXT_ID = 8;
    private static final int COUNT = 12;
    private static final int HEAD_BYTES = 13;
    private static final int IS_VOTER = 4;
    private static final int ENDPOINT_LENGTH = 5;
    private static final int MEMBER_HEAD_BYTES = 6;

    /** @param endpoint {@code HOST:PORT} in ASCII; empty for a founder, whose address is in the cluster file */
    public record Member(int id, boolean isVoter, String endpoint) {
        public static final int MAX_ENDPOINT_BYTES = 255;

        public int slot() {
            return slotOf(id);
        }

        public Member asVoter() {
            return new Member(id, true, endpoint);
        }
    }

    public MemberList {
        members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    }

    public static MemberList ofFounders(int count) {
        return new MemberList(
                0,
                count,
                IntStream.range(0, count)
                        .mapToObj(id -> new Member(id, true, ""))
                        .toList());
    }

    public static int slotOf(int id) {
        return id & (SLOTS - 1);
    }

    public List<Integer> ids() {
        return members.stream().map(Member::id).toList();
    }

    public List<Integer> voterIds() {
        return members.stream().filter(Member::isVoter).map(Member::id).toList();
    }

    public List<Integer> standbyIds() {
        return members.stream()
                .filter(member -> !member.isVoter)
                .map(Member::id)
                .toList();
    }

    public Optional<Member> find(int id) {
        return members.stream().filter(member -> member.id == id).findAny();
    }

    public boolean contains(int id) {
        return find(id).isPresent();
    }

    public boolean isVoter(int id) {
        return find(id).filter(Member::isVoter).isPresent();
    }

    public boolean hasRemoved(int id) {
        return id >= 0 && id < nextId && !contains(id);
    }

    /** Whether the list was made in the history with that ID, or in a later one. */
    public boolean isMadeSince(long historyId) {
        return version > historyId;
    }

    /** The ID that the next new member gets, or -1 if every slot below that limit is taken. */
    public int freeId(int usableSlots) {
        return IntStream.range(nextId, nextId + SLOTS)
                .filter(id ->
                        slotOf(id) < usableSlots && members.stream().noneMatch(member -> member.slot() == slotOf(id)))
                .findFirst()
                .orElse(-1);
    }

    /** With that member in the place of whoever had its slot. The version stays. */
    public MemberList with(Member member) {
        Stream<Member> others = members.stream().filter(other -> other.slot() != member.slot());
        return new MemberList(
                version,
                Math.max(nextId, member.id + 1),
                Stream.concat(others, Stream.of(member)).toList());
    }

    /**
     * With a member that only a cluster file names. One that has a founder's slot is taken for a voter until a real list is known, so
     * that there are always voters to ask. No log has this list, so no node can lead by it.
     */
    public MemberList withListed(int id, String endpoint) {
        return with(new Member(id, voterIds().stream().anyMatch(voter -> slotOf(voter) == slotOf(id)), endpoint));
    }

    /** The version stays. */
    public MemberList without(int id) {
        return new MemberList(
                version,
                nextId,
                members.stream().filter(member -> member.id != id).toList());
    }

    /** The same members under the next version, for a log of the history with that ID. */
    public MemberList nextVersionIn(long historyId) {
        return new MemberList(Math.max(version, historyId) + 1, nextId, members);
    }

    public int bytes() {
        return HEAD_BYTES
                + members.stream()
                        .mapToInt(member -> MEMBER_HEAD_BYTES + member.endpoint.length())
                        .sum();
    }

    public void write(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, version);
        buffer.putInt(offset + NEXT_ID, nextId);
        buffer.putByte(offset + COUNT, (byte) members.size());
        int at = offset + HEAD_BYTES;
        for (Member member : members) {
            buffer.putInt(at, member.id);
            buffer.putByte(at + IS_VOTER, (byte) (member.isVoter ? 1 : 0));
            buffer.putByte(at + ENDPOINT_LENGTH, (byte) member.endpoint.length());
            at += MEMBER_HEAD_BYTES + buffer.putStringWithoutLengthAscii(at + MEMBER_HEAD_BYTES, member.endpoint);
        }
    }

    /** The written form, padded to whole words. */
    public long[] toWords() {
        long[] words = new long[Math.ceilDiv(bytes(), Long.BYTES)];
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[words.length * Long.BYTES]);
        write(buffer, 0);
        Arrays.setAll(words, i -> buffer.getLong(i * Long.BYTES));
        return words;
    }

    /** As {@link #read}. */
    public static MemberList fromWords(long[] words) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[words.length * Long.BYTES]);
        for (int i = 0; i < words.length; i++) {
            buffer.putLong(i * Long.BYTES, words[i]);
        }
        return read(buffer, 0, buffer.capacity());
    }

    /** Returns null if those bytes do not start with a whole list. */
    public static MemberList read(DirectBuffer buffer, int offset, int bytes) {
        int end = offset + bytes;
        int count = bytes < HEAD_BYTES ? 0 : buffer.getByte(offset + COUNT);
        List<Member> members = new ArrayList<>();
        for (int at = offset + HEAD_BYTES; members.size() < count && at + MEMBER_HEAD_BYTES <= end; ) {
            int length = Byte.toUnsignedInt(buffer.getByte(at + ENDPOINT_LENGTH));
            if (at + MEMBER_HEAD_BYTES + length > end || buffer.getInt(at) < 0) {
                return null;
            }
            String endpoint = buffer.getStringWithoutLengthAscii(at + MEMBER_HEAD_BYTES, length);
            members.add(new Member(buffer.getInt(at), buffer.getByte(at + IS_VOTER) != 0, endpoint));
            at += MEMBER_HEAD_BYTES + length;
        }
        boolean isWhole =
                count > 0 && members.stream().map(Member::slot).distinct().count() == count;
        return isWhole ? new MemberList(buffer.getLong(offset), buffer.getInt(offset + NEXT_ID), members) : null;
    }
}
