package io.kestrel.log;

import java.util.Optional;

/**
 * One step from a {@link MemberList} to the next. Voters change one at a time, so every majority of the one list shares a node with
 * every majority of the other.
 *
 * @param id of the member to promote or remove
 * @param endpoint of the standby to add
 */
public record MemberChange(Kind kind, int id, String endpoint) {
    public static final int MIN_VOTERS = 3;

    /** Five, and one more while one of them is replaced. */
    public static final int MAX_VOTERS = 6;

    /** The order is part of the wire format. */
    public enum Kind {
        ADD,
        PROMOTE,
        REMOVE
    }

    /** What a leader makes of a change. The order is part of the wire format. */
    public enum Verdict {
        /** No change was asked for, or the node cannot take one just now: ask again. */
        NONE,
        /** The new list is in the leader's log, and is not committed yet. */
        APPENDED,
        /** The change names no member that it could apply to, or no address. */
        INVALID,
        /** Every usable slot is taken, or the addresses are too long together. */
        NO_ROOM,
        TOO_FEW_VOTERS,
        TOO_MANY_VOTERS,
        /** A leader does not remove itself. It must hand over first. */
        IS_LEADER,
        /** The standby has not caught up. */
        NOT_LEVEL,
        /** Too many of the new list's voters are down or behind. */
        NO_MAJORITY,
        /** A voter's disk rests on the operator's word, and not every other voter has recorded that. */
        UNCONFIRMED_DISK
    }

    public static MemberChange add(String endpoint) {
        return new MemberChange(Kind.ADD, -1, endpoint);
    }

    public static MemberChange promote(int id) {
        return new MemberChange(Kind.PROMOTE, id, "");
    }

    public static MemberChange remove(int id) {
        return new MemberChange(Kind.REMOVE, id, "");
    }

    /** Whether that list has what the change is for, so that asking again does nothing. */
    public boolean isDoneIn(MemberList list) {
        return switch (kind) {
            case ADD -> subjectIn(list) >= 0;
            case PROMOTE -> list.isVoter(id);
            case REMOVE -> list.hasRemoved(id);
        };
    }

    /** The ID of the member that the change is about; -1 for a standby that the list does not have yet. */
    public int subjectIn(MemberList list) {
        return kind != Kind.ADD
                ? id
                : list.members().stream()
                        .filter(member -> member.endpoint().equals(endpoint))
                        .mapToInt(MemberList.Member::id)
                        .findAny()
                        .orElse(-1);
    }

    /** Why that list allows no such change, whatever state its nodes are in. */
    public Optional<Verdict> objectionIn(MemberList list, int usableSlots) {
        if (isDoneIn(list) || (kind == Kind.ADD ? endpoint.isEmpty() : !list.contains(id))) {
            return Optional.of(Verdict.INVALID);
        }
        if (kind == Kind.ADD) {
            boolean fits = list.freeId(usableSlots) >= 0
                    && endpoint.length() <= MemberList.Member.MAX_ENDPOINT_BYTES
                    && applyTo(list, usableSlots).bytes() <= MemberList.MAX_BYTES;
            return fits ? Optional.empty() : Optional.of(Verdict.NO_ROOM);
        }
        int voters = applyTo(list, usableSlots).voterIds().size();
        return Optional.ofNullable(
                voters < MIN_VOTERS ? Verdict.TOO_FEW_VOTERS : voters > MAX_VOTERS ? Verdict.TOO_MANY_VOTERS : null);
    }

    /** The version stays. */
    public MemberList applyTo(MemberList list, int usableSlots) {
        return switch (kind) {
            case ADD -> list.with(new MemberList.Member(list.freeId(usableSlots), false, endpoint));
            case PROMOTE -> list.with(list.find(id).orElseThrow().asVoter());
            case REMOVE -> list.without(id);
        };
    }
}
