package io.kestrel.examples.venue;

import java.io.IOException;
import java.util.Map;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import quickfix.MessageUtils;
import quickfix.SessionID;

/**
 * Binds a connection to the one session that admits its first message, or else closes it. No message goes on to QuickFIX/J's own handler.
 *
 * <p>The usual place to check a password, {@code Application.fromAdmin}, is too late. By then QuickFIX/J has obeyed the logon's ResetSeqNumFlag, and has
 * thrown away the reports that were waiting for the real counterparty.
 */
final class FixLogonFilter extends IoFilterAdapter {
    private record Binding(FixSession session, FixConnection connection) {}

    private final Map<SessionID, FixSession> sessions;

    FixLogonFilter(Map<SessionID, FixSession> sessions) {
        this.sessions = sessions;
    }

    @Override
    public void messageReceived(NextFilter next, IoSession socket, Object message) {
        String text = (String) message;
        if (socket.getAttribute(this) instanceof Binding(FixSession session, FixConnection connection)) {
            session.onText(connection, text);
        } else if (!socket.isClosing()) {
            bind(socket, text);
        }
    }

    @Override
    public void sessionClosed(NextFilter next, IoSession socket) {
        if (socket.getAttribute(this) instanceof Binding binding) {
            binding.session.wake();
        }
        next.sessionClosed(socket);
    }

    /** A decoder's failure quotes its input, which may hold a password. */
    @Override
    public void exceptionCaught(NextFilter next, IoSession socket, Throwable failure) {
        System.err.println("Closed the connection from " + socket.getRemoteAddress() + " after "
                + (failure instanceof IOException ? failure : failure.getClass().getName()) + ".");
        socket.closeNow();
    }

    private void bind(IoSession socket, String logon) {
        FixSession session = sessions.get(MessageUtils.getReverseSessionID(logon));
        if (session != null && session.admits(socket, logon)) {
            FixConnection connection = new FixConnection(socket);
            socket.setAttribute(this, new Binding(session, connection));
            connection.add(logon);
            session.onConnection(connection);
        } else {
            System.err.println(
                    "Refused a logon from " + socket.getRemoteAddress() + ", whose IDs or password is wrong.");
            socket.closeNow();
        }
    }
}
