package io.kestrel.examples.venue;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.ClOrdID;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Password;
import quickfix.field.Price;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;
import quickfix.fix44.Logon;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelRequest;
import quickfix.fix44.Reject;

/** A broker's end of a FIX session: an ordinary QuickFIX/J initiator, which knows nothing of Kestrel and reconnects by itself. */
public final class FixTrader implements AutoCloseable {
    private static final int PATIENCE_S = 30;

    private final SocketInitiator initiator;
    private final Session session;

    /** @param answers takes each report and each reject */
    public FixTrader(String name, String password, int port, Consumer<Message> answers) throws ConfigError {
        // QuickFIX/J has one table of sessions for the JVM. The qualifier is never sent, and keeps two venues' apart.
        SessionID id = new SessionID("FIX.4.4", name, "VENUE", String.valueOf(port));
        SessionSettings settings = new SessionSettings();
        settings.setString(id, "ConnectionType", "initiator");
        settings.setString(id, "SocketConnectHost", "127.0.0.1");
        settings.setLong(id, "SocketConnectPort", port);
        settings.setLong(id, "HeartBtInt", PATIENCE_S);
        settings.setLong(id, "ReconnectInterval", 1);
        settings.setBool(id, "NonStopSession", true);
        ApplicationAdapter application = new ApplicationAdapter() {
            private volatile boolean hasLoggedOn;

            @Override
            public void toAdmin(Message message, SessionID to) {
                if (message instanceof Logon) {
                    message.setString(Password.FIELD, password);
                    if (!hasLoggedOn) {
                        // This trader keeps its sequence numbers only in memory.
                        message.setBoolean(ResetSeqNumFlag.FIELD, true);
                    }
                }
            }

            @Override
            public void onLogon(SessionID to) {
                hasLoggedOn = true;
            }

            @Override
            public void fromAdmin(Message message, SessionID from) {
                if (message instanceof Reject) {
                    answers.accept(message);
                }
            }

            @Override
            public void fromApp(Message message, SessionID from) {
                answers.accept(message);
            }
        };
        initiator = new SocketInitiator(
                application,
                new MemoryStoreFactory(),
                settings,
                new SLF4JLogFactory(settings),
                new DefaultMessageFactory());
        initiator.setIoFilterChainBuilder(chain -> chain.addLast("writes", new SerialWriteFilter()));
        initiator.start();
        session = Session.lookupSession(id);
    }

    /** Offers 10, buys 4, cancels the offer, and prints the reports. The arguments are the SenderCompID, the password and the gateway's port. */
    public static void main(String[] args) throws ConfigError, InterruptedException, FieldNotFound {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "warn");
        BlockingQueue<Message> answers = new LinkedBlockingQueue<>();
        try (FixTrader trader = new FixTrader(args[0], args[1], Integer.parseInt(args[2]), answers::add)) {
            for (int tenths = 0; !trader.session.isLoggedOn() && tenths < 10 * PATIENCE_S; tenths++) {
                Thread.sleep(100);
            }
            String run = "-" + System.currentTimeMillis();
            trader.session.send(limit("sell" + run, quickfix.field.Side.SELL, "105.00", "10"));
            trader.session.send(limit("buy" + run, quickfix.field.Side.BUY, "105.00", "4"));
            trader.session.send(cancel("cancel" + run, "sell" + run, quickfix.field.Side.SELL));
            for (String answered = ""; !answered.equals("cancel" + run); ) {
                Message answer = answers.poll(PATIENCE_S, TimeUnit.SECONDS);
                if (answer == null) {
                    throw new IllegalStateException("No answer came; check the password, the gateway and the engine.");
                }
                System.out.println(answer.toString().replace('\u0001', '|'));
                answered = answer.getString(ClOrdID.FIELD);
            }
        }
    }

    public static Message limit(String clOrdId, char side, String price, String quantity) {
        Message order = new NewOrderSingle(
                new ClOrdID(clOrdId), new quickfix.field.Side(side), new TransactTime(), new OrdType(OrdType.LIMIT));
        order.setString(Symbol.FIELD, FixGateway.SYMBOL);
        order.setString(Price.FIELD, price);
        order.setString(OrderQty.FIELD, quantity);
        return order;
    }

    public static Message cancel(String clOrdId, String origClOrdId, char side) {
        Message cancel = new OrderCancelRequest(
                new OrigClOrdID(origClOrdId), new ClOrdID(clOrdId), new quickfix.field.Side(side), new TransactTime());
        cancel.setString(Symbol.FIELD, FixGateway.SYMBOL);
        return cancel;
    }

    public Session session() {
        return session;
    }

    @Override
    public void close() {
        initiator.stop(true);
    }
}
