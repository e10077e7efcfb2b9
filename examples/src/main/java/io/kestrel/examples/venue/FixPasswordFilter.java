package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.field.Password;

/**
 * Closes a connection unless its first message has the session's password.
 *
 * <p>The usual place for this check, {@code Application.fromAdmin}, is too late. By then QuickFIX/J has obeyed the logon's ResetSeqNumFlag, and has
 * thrown away the reports that were waiting for the real counterparty.
 */
final class FixPasswordFilter extends IoFilterAdapter {
    private final Map<SessionID, byte[]> passwords = new ConcurrentHashMap<>();

    void add(SessionID id, String password) {
        passwords.put(id, password.getBytes(UTF_8));
    }

    @Override
    public void messageReceived(NextFilter next, IoSession connection, Object message) {
        if (connection.containsAttribute(this) || hasPassword((String) message)) {
            connection.setAttribute(this, true);
            next.messageReceived(connection, message);
        } else {
            System.err.println(
                    "Refused a logon from " + connection.getRemoteAddress() + ", whose IDs or password is wrong.");
            connection.closeNow();
        }
    }

    private boolean hasPassword(String logon) {
        String given = MessageUtils.getStringField(logon, Password.FIELD);
        return given != null
                && MessageDigest.isEqual(given.getBytes(UTF_8), passwords.get(MessageUtils.getReverseSessionID(logon)));
    }
}
