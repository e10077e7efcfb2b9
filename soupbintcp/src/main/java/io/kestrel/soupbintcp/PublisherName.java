package io.kestrel.soupbintcp;

import io.kestrel.client.Gateway;
import java.util.Locale;
import java.util.Optional;

/**
 * The name of a publishing session. A client ID in decimal asks for a new publisher. Login Accepted gives the ID and the
 * publisher's resume code, in base 36, and a client that logs in again with that name is known for the same publisher.
 *
 * @param resumeCode negative for a new publisher
 */
record PublisherName(int client, int resumeCode) {
    private static final int RADIX = 36;
    /** So a name has ten characters, and starts neither as a number does nor with the K of the stream's name. */
    private static final long FIRST = Long.parseLong("l000000000", RADIX);

    /** Empty if that session, in lower case, is no publisher's. */
    static Optional<PublisherName> parse(String session) {
        long client = -1;
        int resumeCode = -1;
        if (session.matches("\\d+")) {
            client = Long.parseLong(session);
        } else if (session.matches("[l-z][0-9a-z]{9}")) {
            long both = Long.parseLong(session, RADIX) - FIRST;
            client = both >>> Gateway.RESUME_CODE_BITS;
            resumeCode = (int) (both - (client << Gateway.RESUME_CODE_BITS));
        }
        return client < 0 || client > Integer.MAX_VALUE
                ? Optional.empty()
                : Optional.of(new PublisherName((int) client, resumeCode));
    }

    boolean resumes() {
        return resumeCode >= 0;
    }

    /** For Login Accepted. */
    String text() {
        return Long.toString(FIRST + ((long) client << Gateway.RESUME_CODE_BITS) + resumeCode, RADIX)
                .toUpperCase(Locale.ROOT);
    }
}
