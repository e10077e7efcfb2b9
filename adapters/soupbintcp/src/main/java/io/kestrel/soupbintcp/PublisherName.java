package io.kestrel.soupbintcp;

import io.kestrel.client.Holder;
import io.kestrel.transport.HolderQuery;
import java.util.Optional;

/**
 * The name of a publishing session: ten letters and digits, in which case matters. A name stands for one opening of a client
 * ID, so it is out of date as soon as the ID has been opened again. A client ID in decimal stands for no opening at all.
 *
 * <p>The <i>stamp</i> identifies the opening. It is the generation, plus the publisher's random resume code shifted past the
 * generation's low bits. Openings that are near each other therefore never share a stamp. The code tells apart those whose
 * generations are equal because the cluster has lost its record of the ID.
 */
record PublisherName(Kind kind, int client, long stamp) {
    private static final String DIGITS = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
    private static final int LENGTH = 10;
    /** The client ID and the stamp share these. Above them are the kind, and a bit for the ID's width. */
    private static final int BODY_BITS = 56;

    private static final int SHORT_CLIENT_BITS = 16;
    private static final int LONG_CLIENT_BITS = 31;
    private static final int RANDOM_BITS = 19;

    /** The order is part of every name that a client holds. */
    enum Kind {
        /** The name of a session that has had the client ID. A login with it resumes that publisher. */
        SESSION,
        /** Lets a new publisher take the ID from that opening, at the number in its login. */
        OFFER,
        /** As {@link #OFFER}, for a client that first asked for the next unused number, which may have risen since. */
        OFFER_AT_NEXT,
        /** The client ID in decimal. */
        CLIENT_ID
    }

    static PublisherName of(Kind kind, Holder holder) {
        return of(kind, holder.client(), holder.generation(), holder.resumeCode());
    }

    static PublisherName of(Kind kind, int client, int generation, int resumeCode) {
        int bits = stampBits(isLong(client));
        long stamp = generation + ((long) resumeCode << (bits - RANDOM_BITS));
        return new PublisherName(kind, client, lowBits(stamp, bits));
    }

    /** Empty if that session is no publisher's. */
    static Optional<PublisherName> parse(String session) {
        if (session.matches("\\d+")) {
            return Optional.of(Long.parseLong(session))
                    .filter(client -> client <= Integer.MAX_VALUE)
                    .map(client -> new PublisherName(Kind.CLIENT_ID, client.intValue(), 0));
        }
        if (!session.matches("\\p{Alnum}{" + LENGTH + "}")) {
            return Optional.empty();
        }
        long value =
                session.chars().mapToLong(DIGITS::indexOf).reduce(0, (high, digit) -> high * DIGITS.length() + digit);
        int head = (int) (value >>> BODY_BITS);
        if (head / 2 >= Kind.CLIENT_ID.ordinal()) {
            return Optional.empty();
        }
        int bits = stampBits(head % 2 == 1);
        int client = (int) (lowBits(value, BODY_BITS) >>> bits);
        return Optional.of(new PublisherName(Kind.values()[head / 2], client, lowBits(value, bits)));
    }

    /** Whether this name stands for the opening by which that holder has the ID. */
    boolean isCurrent(Holder holder) {
        return equals(of(kind, holder));
    }

    /** Whether this name stands for the opening that many fences before that holder's, which has kept its resume code. */
    boolean precedes(Holder holder, int fences) {
        return holder.kind() == HolderQuery.Kind.RESUMED_GATEWAY
                && equals(of(kind, client, holder.generation() - fences, holder.resumeCode()));
    }

    /** For Login Accepted. */
    String text() {
        long head = 2L * kind.ordinal() + (isLong(client) ? 1 : 0);
        long value = head << BODY_BITS | (long) client << stampBits(isLong(client)) | stamp;
        char[] text = new char[LENGTH];
        for (int i = LENGTH - 1; i >= 0; i--, value /= DIGITS.length()) {
            text[i] = DIGITS.charAt((int) (value % DIGITS.length()));
        }
        return new String(text);
    }

    private static boolean isLong(int client) {
        return client >>> SHORT_CLIENT_BITS != 0;
    }

    private static int stampBits(boolean isLongClient) {
        return BODY_BITS - (isLongClient ? LONG_CLIENT_BITS : SHORT_CLIENT_BITS);
    }

    private static long lowBits(long value, int bits) {
        return value & ((1L << bits) - 1);
    }
}
