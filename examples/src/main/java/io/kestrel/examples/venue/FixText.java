package io.kestrel.examples.venue;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import quickfix.MessageUtils;

/** Reads a FIX message's text, for one that QuickFIX/J has stopped parsing at a fault. */
final class FixText {
    static final char SEPARATOR = '\u0001';

    /** The fields of FIX 4.4 that may hold any bytes, separators too. Each follows the field that gives its length. */
    private static final Set<String> DATA_TAGS =
            Set.of("89 91 96 213 349 351 353 355 357 359 361 363 365 446 619 622".split(" "));

    private FixText() {}

    /** The first field with that tag. Empty if there is none before a data field of unknown length, as all that follows may be data. */
    static Optional<String> field(String message, int tag) {
        String previous = "";
        for (int start = 0, end; (end = message.indexOf(SEPARATOR, start)) >= 0; start = end + 1) {
            String[] field = message.substring(start, end).split("=", 2);
            String value = field.length == 2 ? field[1] : "";
            if (field[0].equals(Integer.toString(tag))) {
                return Optional.of(value);
            }
            if (DATA_TAGS.contains(field[0])) {
                end = previous.matches("\\d{1,9}") ? start + field[0].length() + 1 + Integer.parseInt(previous) : -1;
                if (!message.startsWith(String.valueOf(SEPARATOR), end)) {
                    break;
                }
            }
            previous = value;
        }
        return Optional.empty();
    }

    static boolean hasRightChecksum(String message) {
        return message.endsWith(String.format(Locale.ROOT, "10=%03d%c", MessageUtils.checksum(message), SEPARATOR));
    }
}
