package io.kestrel.examples.venue;

import java.util.regex.Pattern;
import quickfix.Log;

/** A session's log of events, without passwords. QuickFIX/J quotes whole messages in its events and errors. */
final class FixLog implements Log {
    private final Log log;
    private final Pattern secrets;

    FixLog(Log log, String password) {
        this.log = log;
        // Password and NewPassword, and the session's password under any tag, as in a garbled message.
        secrets = Pattern.compile("(?<=\\b(554|925)=)[^\\x01]+|(?<==)" + Pattern.quote(password));
    }

    @Override
    public void onEvent(String text) {
        log.onEvent(masked(text));
    }

    @Override
    public void onErrorEvent(String text) {
        log.onErrorEvent(masked(text));
    }

    @Override
    public void onIncoming(String message) {}

    @Override
    public void onOutgoing(String message) {}

    @Override
    public void clear() {}

    private String masked(String text) {
        return secrets.matcher(String.valueOf(text)).replaceAll("***");
    }
}
