package io.kestrel.client;

import io.kestrel.log.From;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a reader resumes, together with a checksum of what it read last. A cluster whose nodes were all rolled back
 * uses the same positions again for other messages. A resume from a plain position cannot tell, but one from a bookmark
 * fails. Save {@link #toString} with your state, and {@link #parse} it at the next start.
 *
 * <pre>{@code
 * try (Subscription orders = kestrel.subscribe(Bookmark.parse(saved))) {
 *     for (Delivery order : orders) {
 *         match(order.bytes());
 *         saved = orders.bookmark().orElseThrow().toString();
 *     }
 * }
 * }</pre>
 *
 * <p>The reader's filter must still pass the message or event that was read last, as a source sends no other.
 *
 * @param position just after that message or event
 * @param batchPosition where its batch starts
 */
public record Bookmark(long position, long streamId, long batchPosition, long checksum) {
    private static final Pattern TEXT =
            Pattern.compile("(\\d{1,19})@(\\p{XDigit}{16})-(\\p{XDigit}{1,8})-(\\p{XDigit}{16})");

    public Bookmark {
        if (batchPosition < 0 || position <= batchPosition) {
            throw new IllegalArgumentException("A bookmark's position must follow the start of its batch.");
        }
    }

    /** @throws KestrelException unless {@link #toString} gave that text, apart from white space around it */
    public static Bookmark parse(String text) {
        Matcher parts = TEXT.matcher(text.strip());
        IllegalArgumentException cause = null;
        try {
            if (parts.matches()) {
                long position = Long.parseLong(parts.group(1));
                return new Bookmark(
                        position,
                        HexFormat.fromHexDigitsToLong(parts.group(2)),
                        position - HexFormat.fromHexDigitsToLong(parts.group(3)),
                        HexFormat.fromHexDigitsToLong(parts.group(4)));
            }
        } catch (IllegalArgumentException e) {
            cause = e;
        }
        throw new KestrelException("'" + text + "' is not a bookmark; give one whole, as it was saved.", cause);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%d@%016x-%x-%016x", position, streamId, position - batchPosition, checksum);
    }

    /** Reading starts with the batch, so that the reader sees it for itself and what follows must join it. */
    From from() {
        return From.position(batchPosition);
    }
}
