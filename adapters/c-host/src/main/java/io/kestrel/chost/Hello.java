package io.kestrel.chost;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Holder;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Ranges;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Key;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;

/** A private copy of what a library has put at the start of its small ring: its key, and whom to resume or where to read. */
final class Hello {
    /** {@link Holder#predatesRaise}, in the resume code that the library saves. */
    static final int PREDATES_RAISE = Integer.MIN_VALUE;

    private static final int ROLE = 0;
    private static final int KEY_BYTES = 4;
    private static final int CLIENT = 8;
    private static final int FROM = 12;
    private static final int HISTORY = 16;
    private static final int GENERATION = 24;
    private static final int RESUME_CODE = 28;
    private static final int LAST_SEQUENCED = 32;
    private static final int PASSED = LAST_SEQUENCED;
    private static final int FIRST_OFFER = 40;
    private static final int START = 48;
    private static final int STREAM_ID = 56;
    private static final int BATCH_POSITION = 64;
    private static final int CHECKSUM = 72;
    private static final int BEGAN_NS = START;
    private static final int TIMEOUT_NS = BATCH_POSITION;
    private static final int NONCE = CHECKSUM;
    private static final int TOPIC_COUNT = 80;
    private static final int CLIENT_COUNT = 84;
    private static final int WANTS_EVENTS = 88;
    private static final int BYTES = 96;
    private static final int RANGE_BYTES = 2 * Long.BYTES;

    private static final int TWIN = 1;
    private static final int SUBSCRIBER = 2;
    private static final int FROM_BOOKMARK = 6;

    private static final int MAX_KEY_BYTES = 512 << 10;
    private static final int MAX_KEY_LINES = 100;
    /** A key has only such lines. Other TOML can nest, and take the relay's heap or minutes to parse. */
    private static final Pattern KEY_LINE =
            Pattern.compile("\\h*+(\\w++\\h*+=\\h*+(\"[^\"\\\\]*+\"|[\\w-]++)\\h*+)?(#.*+)?");

    /** A byte-order mark, or a zero-width space from a web page. Java's client passes over these too. */
    private static final Pattern INVISIBLE = Pattern.compile("[\\uFEFF\\u200B]");

    final Key key;
    final Filter filter;
    private final UnsafeBuffer fields = new UnsafeBuffer(new byte[BYTES]);

    Hello(Region region) {
        if (region.version() != Region.VERSION) {
            throw new Ending(
                    Cause.OTHER, "This library and the relay are of different releases; upgrade the older one.");
        }
        region.buffer.getBytes(Region.SMALL_RING, fields, 0, BYTES);
        int topicsAt = Region.SMALL_RING + BYTES;
        int clientsAt = topicsAt + RANGE_BYTES * field(TOPIC_COUNT, Filter.MAX_RANGES);
        int keyAt = clientsAt + RANGE_BYTES * field(CLIENT_COUNT, Filter.MAX_RANGES);
        Filter ofMessages = keyAt == topicsAt
                ? Filter.ALL
                : Filter.NONE.or(ranges(region, topicsAt, clientsAt), ranges(region, clientsAt, keyAt));
        this.filter = fields.getInt(WANTS_EVENTS) != 0 ? ofMessages.withEvents() : ofMessages;
        byte[] text = new byte[field(KEY_BYTES, MAX_KEY_BYTES)];
        region.buffer.getBytes(keyAt, text);
        this.key = parseKey(
                INVISIBLE.matcher(new String(text, StandardCharsets.UTF_8)).replaceAll(""));
    }

    static boolean isSubscribers(Region region) {
        return region.buffer.getInt(Region.SMALL_RING + ROLE) == SUBSCRIBER;
    }

    boolean isSubscribers() {
        return field(ROLE, SUBSCRIBER) == SUBSCRIBER;
    }

    boolean isTwins() {
        return fields.getInt(ROLE) == TWIN;
    }

    int client() {
        return fields.getInt(CLIENT);
    }

    /** The gateway as an earlier session has opened it, if one has. */
    Optional<Holder> holder() {
        Holder saved = new Holder(
                client(),
                isTwins() ? HolderQuery.Kind.TWINS : HolderQuery.Kind.GATEWAY,
                fields.getLong(HISTORY),
                field(GENERATION, Integer.MAX_VALUE),
                fields.getInt(RESUME_CODE) & ~PREDATES_RAISE,
                fields.getLong(LAST_SEQUENCED),
                0,
                (fields.getInt(RESUME_CODE) & PREDATES_RAISE) != 0,
                streamId());
        return Optional.of(saved).filter(holder -> holder.generation() != 0);
    }

    /**
     * What the gateway has saved for its next resume. A library of release 0.3.0 has 0, which serves unless the cluster was rolled back:
     * no other program resumes its holder as the same program.
     */
    int nonce() {
        return fields.getInt(NONCE);
    }

    /** When the program called to open the gateway, by the boot clock; 0 from a library of release 0.3.0. */
    long beganNs() {
        return fields.getLong(BEGAN_NS);
    }

    /** The timeout of the gateway's messages; 0 from a library of release 0.3.0. */
    long timeoutNs() {
        return fields.getLong(TIMEOUT_NS);
    }

    long firstOffer() {
        return fields.getLong(FIRST_OFFER);
    }

    long streamId() {
        return fields.getLong(STREAM_ID);
    }

    Optional<Bookmark> bookmark() {
        return fields.getInt(FROM) == FROM_BOOKMARK
                ? Optional.of(new Bookmark(
                        fields.getLong(START), streamId(), fields.getLong(BATCH_POSITION), fields.getLong(CHECKSUM)))
                : Optional.empty();
    }

    /** Nothing before this position is still to come. It is negative if the library has yet to be told one, and 0 if it keeps none. */
    long passed() {
        return fields.getLong(PASSED);
    }

    /** Unless there is a bookmark. */
    From from() {
        long start = fields.getLong(START);
        From.Kind kind = From.Kind.values()[field(FROM, From.Kind.SEQ.ordinal())];
        if (kind == From.Kind.NUMBER && start < 1) {
            throw new Ending(Cause.INVALID, "Message numbers start at 1.");
        }
        return switch (kind) {
            case START -> From.START;
            case LIVE -> From.LIVE;
            case SEQ -> From.seq(client(), start);
            case POSITION, TIME, NUMBER -> new From(kind, start);
        };
    }

    private int field(int offset, int max) {
        int value = fields.getInt(offset);
        if (value < 0 || value > max) {
            throw Ending.damaged();
        }
        return value;
    }

    private static Ranges ranges(Region region, int start, int end) {
        long[] bounds = new long[(end - start) / Long.BYTES];
        Arrays.setAll(bounds, i -> region.buffer.getLong(start + i * Long.BYTES));
        return Ranges.ofBounds(bounds);
    }

    private static Key parseKey(String text) {
        List<String> lines = text.lines().limit(MAX_KEY_LINES).toList();
        if (!lines.stream().allMatch(KEY_LINE.asMatchPredicate()) || lines.size() == MAX_KEY_LINES) {
            throw new Ending(Cause.INVALID, "The key file is no key; name one from `kestrel key add`.");
        }
        Key key;
        try {
            key = KeyFile.parse(text);
        } catch (KestrelException e) {
            throw new Ending(Cause.INVALID, "In the key file, " + e.getMessage());
        }
        if (key.grant().keepsCopy()) {
            throw new Ending(
                    Cause.INVALID, "A node's or a relay's key is not for a client; make one with `kestrel key add`.");
        }
        return key;
    }
}
