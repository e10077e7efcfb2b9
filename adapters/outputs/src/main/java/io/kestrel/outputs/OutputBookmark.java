package io.kestrel.outputs;

import io.kestrel.client.KestrelException;
import io.kestrel.service.EarlyOutputs;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Where an {@link OutputReader} resumes. It also has a checksum of the early outputs that were not yet in the log, so those are compared after a
 * restart too. Save {@link #toString} with your state, and {@link #parse} it at the next start.
 *
 * @param number the last output that was taken
 * @param logged the last that was seen in the log
 * @param loggedPosition where that is. It must not have expired at the resume.
 */
public record OutputBookmark(
        EarlyOutputs.Origin origin, long number, long logged, long streamId, long loggedPosition, long checksum) {
    private static final int DECIMAL_FIELDS = 7;

    public OutputBookmark {
        if (logged < 1 || number < logged || loggedPosition < 0) {
            throw new IllegalArgumentException("A bookmark names a logged output, and none before it as the last.");
        }
    }

    /** @throws KestrelException unless {@link #toString} gave that text, apart from white space around it */
    public static OutputBookmark parse(String text) {
        String[] fields = text.strip().split(":", -1);
        try {
            if (fields.length != DECIMAL_FIELDS + 1 || fields[DECIMAL_FIELDS].length() != 2 * Long.BYTES) {
                throw new IllegalArgumentException("It has too few or too many fields or digits.");
            }
            long[] numbers = Arrays.stream(fields, 0, DECIMAL_FIELDS)
                    .mapToLong(Long::parseLong)
                    .toArray();
            EarlyOutputs.Origin origin = new EarlyOutputs.Origin(Math.toIntExact(numbers[0]), numbers[1], numbers[2]);
            long checksum = HexFormat.fromHexDigitsToLong(fields[DECIMAL_FIELDS]);
            return new OutputBookmark(origin, numbers[3], numbers[4], numbers[5], numbers[6], checksum);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new KestrelException(
                    "'" + text + "' is not a bookmark of outputs; give one whole, as it was saved.", e);
        }
    }

    /** The last field has a fixed width, so that a text that is cut short is no bookmark. */
    @Override
    public String toString() {
        return LongStream.of(
                        origin.client(),
                        origin.history(),
                        origin.inputHistory(),
                        number,
                        logged,
                        streamId,
                        loggedPosition)
                .mapToObj(Long::toString)
                .collect(Collectors.joining(":", "", ":" + HexFormat.of().toHexDigits(checksum)));
    }
}
