package io.kestrel.client;

/**
 * Tells a {@link GroupReader}'s members what has become of it. Each member remembers what it was last told, so its notices alternate,
 * whichever readers it moves between.
 */
final class MemberNotices {
    private final GroupReader reader;
    private final Subscriber subscriber;

    MemberNotices(GroupReader reader, Subscriber subscriber) {
        this.reader = reader;
        this.subscriber = subscriber;
    }

    void matchLiveness(GroupMember member) {
        if (!reader.isServed(member)) {
            return;
        }
        if (subscriber.isLive()) {
            member.place.isLive = true;
            if (member.isBehind) {
                member.isBehind = false;
                reader.call(member, handler -> handler.onCaughtUp(member.position()));
            }
        } else if (member.place.isLive) {
            tellBehind(member);
        }
    }

    void tellBehind(GroupMember member) {
        if (reader.isServed(member) && !member.isBehind) {
            member.place.isLive = false;
            member.isBehind = true;
            reader.call(member, handler -> handler.onFellBehind(member.position()));
        }
    }

    /** A member that has been told of a loss has a source again only once it is served. */
    void matchSource(GroupMember member) {
        if (subscriber.lacksSource()) {
            tellSourceLost(member);
        } else if (reader.isServed(member) && member.lacksSource) {
            member.lacksSource = false;
            reader.call(member, handler -> handler.onSourceFound(member.position()));
        }
    }

    void tellSourceLost(GroupMember member) {
        if (reader.isHere(member) && !member.lacksSource) {
            member.lacksSource = true;
            reader.call(member, handler -> handler.onSourceLost(member.position()));
        }
    }
}
