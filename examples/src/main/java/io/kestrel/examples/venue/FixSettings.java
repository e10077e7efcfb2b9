package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import quickfix.Acceptor;
import quickfix.Application;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.FieldConvertError;
import quickfix.Log;
import quickfix.MessageStore;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** One session's part of the gateway's settings file. */
final class FixSettings {
    static final String CLIENT = "KestrelClient";

    private static final String PASSWORD = "LogonPassword";
    /** With another value, an order or a report could be lost, or a dead connection's orders could stay in the book. */
    private static final Map<String, String> REQUIRED = Map.of(
            Session.SETTING_PERSIST_MESSAGES, "Y",
            Session.SETTING_VALIDATE_SEQUENCE_NUMBERS, "Y",
            Session.SETTING_RESET_ON_ERROR, "N",
            Session.SETTING_DISABLE_HEART_BEAT_CHECK, "N");

    private static final List<String> RESETS = List.of(
            Session.SETTING_RESET_ON_LOGON, Session.SETTING_RESET_ON_LOGOUT, Session.SETTING_RESET_ON_DISCONNECT);

    final SessionID id;
    final int client;
    /** Whether QuickFIX/J empties the store without being asked by the counterparty, as at the end of a day. */
    final boolean resetsItself;
    /** A silent connection ends after one heartbeat interval, and this many more. */
    final double timeoutMultiplier;

    private final SessionSettings all;
    private final String password;
    private final InetSocketAddress address;

    FixSettings(SessionID id, SessionSettings all) throws ConfigError, FieldConvertError {
        this.id = id;
        this.all = all;
        for (Map.Entry<String, String> rule : REQUIRED.entrySet()) {
            if (all.isSetting(id, rule.getKey())
                    && !all.getString(id, rule.getKey()).equals(rule.getValue())) {
                throw new ConfigError(
                        id + " needs " + rule + " to keep its orders and reports safe; remove that setting.");
            }
        }
        client = all.getInt(id, CLIENT);
        password = all.getString(id, PASSWORD);
        int port = all.getInt(id, Acceptor.SETTING_SOCKET_ACCEPT_PORT);
        address = all.isSetting(id, Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS)
                ? new InetSocketAddress(all.getString(id, Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS), port)
                : new InetSocketAddress(port);
        boolean resets = !isOn(Session.SETTING_NON_STOP_SESSION);
        for (String reset : RESETS) {
            resets |= isOn(reset);
        }
        resetsItself = resets;
        timeoutMultiplier = all.isSetting(id, Session.SETTING_HEARTBEAT_TIMEOUT_MULTIPLIER)
                ? all.getDouble(id, Session.SETTING_HEARTBEAT_TIMEOUT_MULTIPLIER)
                : Session.DEFAULT_HEARTBEAT_TIMEOUT_MULTIPLIER;
    }

    Session newSession(Application application, MessageStore store) throws ConfigError {
        if (!all.isSetting(id, Session.SETTING_CHECK_LATENCY) && !all.isSetting(id, Session.SETTING_MAX_LATENCY)) {
            // The check would hold against an order the time for which it has waited here.
            all.setBool(id, Session.SETTING_CHECK_LATENCY, false);
        }
        // Only with this does QuickFIX/J ask the application which session messages to resend.
        all.setBool(id, Session.SETTING_FORCE_RESEND_WHEN_CORRUPTED_STORE, true);
        Log log = new FixLog(new SLF4JLogFactory(all).create(id), password);
        return new DefaultSessionFactory(application, _ -> store, _ -> log).create(id, all);
    }

    boolean hasPassword(String given) {
        return MessageDigest.isEqual(given.getBytes(UTF_8), password.getBytes(UTF_8));
    }

    boolean listensAt(SocketAddress local) {
        return local instanceof InetSocketAddress reached
                && reached.getPort() == address.getPort()
                && (address.getAddress().isAnyLocalAddress() || reached.equals(address));
    }

    private boolean isOn(String setting) throws ConfigError, FieldConvertError {
        return all.isSetting(id, setting) && all.getBool(id, setting);
    }
}
