package io.kestrel.outputs;

import io.kestrel.client.KestrelException;
import io.kestrel.service.EarlyOutputs;
import java.util.Arrays;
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
    private static final int FIELDS = 8;

    public OutputBookmark {
        if (logged < 1 || number < logged || loggedPosition < 0) {
            throw new IllegalArgumentException("A bookmark names a logged output, and none before it as the last.");
        }
    }

    /** @throws KestrelException unless {@link #toString} gave that text, apart from white space around it */
    public static OutputBookmark parse(String text) {
        try {
            long[] fields = Arrays.stream(text.strip().split(":", -1))
                    .mapToLong(Long::parseLong)
                    .toArray();
            if (fields.length != FIELDS) {
                throw new IllegalArgumentException("It has " + fields.length + " fields.");
            }
            EarlyOutputs.Origin origin = new EarlyOutputs.Origin(Math.toIntExact(fields[0]), fields[1], fields[2]);
            return new OutputBookmark(origin, fields[3], fields[4], fields[5], fields[6], fields[7]);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new KestrelException(
                    "'" + text + "' is not a bookmark of outputs; give one whole, as it was saved.", e);
        }
    }

    @Override
    public String toString() {
        return LongStream.of(
                        origin.client(),
                        origin.history(),
                        origin.inputHistory(),
                        number,
                        logged,
                        streamId,
                        loggedPosition,
                        checksum)
                .mapToObj(Long::toString)
                .collect(Collectors.joining(":"));
    }
}
