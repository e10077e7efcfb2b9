import java.util.Locale;
import java.util.function.Supplier;

/** What {@link Check} looks for. Each kind counts its cases and keeps the first. kit/rules/peak.py ties them to promises. */
enum Violation {
    ACKNOWLEDGED_IS_LOST,
    ACKNOWLEDGED_IS_MOVED,
    ACKNOWLEDGED_IS_CHANGED,
    POSITION_GOES_BACK,
    TIME_GOES_BACK,
    READER_DIFFERS,
    READER_STOPS_SHORT,
    MESSAGE_OF_NO_OPEN_GATEWAY,
    NO_EVENT_AFTER_LAST_MESSAGE,
    NUMBER_OUT_OF_TURN,
    RETRY_IS_CALLED_NEW,
    NEW_IS_CALLED_DUPLICATE,
    CONFLICT_WITH_NOTHING,
    OVERTAKES_AN_ACKNOWLEDGMENT,
    WRONG_LAST_NUMBER,
    WRONG_OUTPUT,
    MISSING_OUTPUT,
    NO_OUTCOME,
    LATE_OUTCOME,
    REFUSED_IS_PRESENT,
    NEVER_SENT;

    private long count;
    private String first = "";

    void reportIf(boolean isViolated, Rows rows, int row) {
        if (isViolated) {
            report(() -> rows.describe(row));
        }
    }

    synchronized void report(Supplier<String> description) {
        if (count++ == 0) {
            first = description.get();
        }
    }

    synchronized void print() {
        Console.print(
                "{'violation':'%s','count':%d,'first':'%s'}",
                name().toLowerCase(Locale.ROOT).replace('_', ' '), count, first);
    }
}
