import io.kestrel.client.Cluster;
import io.kestrel.client.Event;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A {@link SubscriptionGroup}, each of whose members records its {@link Deliveries} and prints what it is told. The
 * argument {@code members} lists NAME:PART, with spaces between. The commands are:
 *
 * <pre>
 * block NAME   its handler takes 3 s over the next message
 * crawl NAME   for 3 s, it takes 20 ms over each
 * throw NAME   it throws at the next message, and joins again from there 3 s later
 * leave NAME   it leaves after the next message, and joins again from its bookmark 3 s later
 * reopen       the key is read again, and all move to a new group, from their bookmarks
 * POSITION     the program ends once all have reached that
 * </pre>
 */
public final class RecordedGroup {
    private static final long TROUBLE_MS = 3000;
    private static final long CRAWL_NS = 20_000_000;
    private static final long NOTED_GAP_MS = 500;

    private final Map<String, Member> members = new LinkedHashMap<>();
    private final BlockingQueue<String> commands = new LinkedBlockingQueue<>();
    private SubscriptionGroup group;

    public static void main(String[] arguments) throws IOException, InterruptedException {
        new RecordedGroup().run(new Console(arguments));
        System.exit(0);
    }

    private void run(Console console) throws IOException, InterruptedException {
        for (String member : console.text("members").split(" ")) {
            String[] fields = member.split(":");
            Deliveries deliveries = new Deliveries(console.path("folder"), fields[0]);
            members.put(fields[0], new Member(fields[0], Part.parse(fields[1]).toFilter(), deliveries));
        }
        open(console);
        awaitAll(0);
        Console.print("{'event':'located'}");
        Console.onCommand(commands::add);
        String command;
        while (!Character.isDigit((command = commands.take()).charAt(0))) {
            String[] words = command.split(" ");
            switch (words[0]) {
                case "reopen" -> {
                    group.close();
                    open(console);
                }
                case "join" -> members.get(words[1]).join();
                default -> members.get(words[1]).trouble = words[0];
            }
        }
        awaitAll(Long.parseLong(command));
        group.close();
        for (Member member : members.values()) {
            member.deliveries.close();
        }
    }

    private void open(Console console) throws IOException {
        Cluster cluster = ClusterFile.read(console.path("cluster"));
        Key key = KeyFile.read(console.path("key"));
        group = new SubscriptionGroup(Hosts.of(cluster), cluster, key, RecordedReader.options(console, cluster));
        members.values().forEach(Member::join);
    }

    private void awaitAll(long position) throws InterruptedException {
        while (members.values().stream().anyMatch(member -> member.seat.position() < position)) {
            Thread.sleep(10);
        }
    }

    private static final class Thrown extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final class Member implements GroupMember.Handler {
        final String name;
        final Filter filter;
        final Deliveries deliveries;
        volatile GroupMember seat;
        volatile String trouble = "";
        /** Where it joins, unless it has a bookmark. */
        private volatile From from = From.START;

        private long lastCallMs = System.currentTimeMillis();
        private long crawlsUntilMs;
        private boolean hasWoken;

        Member(String name, Filter filter, Deliveries deliveries) {
            this.name = name;
            this.filter = filter;
            this.deliveries = deliveries;
        }

        void join() {
            notice("joined");
            seat = from != null
                    ? group.join(from, filter, this)
                    : group.join(seat.bookmark().orElseThrow(), filter, this);
        }

        @Override
        public void onMessage(Message message) {
            long nowMs = System.currentTimeMillis();
            if (nowMs - lastCallMs > NOTED_GAP_MS) {
                Console.print("{'member':'%s','event':'gap','from_ms':%d,'time_ms':%d}", name, lastCallMs, nowMs);
            }
            lastCallMs = nowMs;
            if (hasWoken) {
                hasWoken = false;
                notice("message");
            }
            String now = trouble;
            if (!now.isEmpty()) {
                trouble = "";
                notice(now);
            }
            if (now.equals("throw")) {
                from = From.position(message.position());
                throw new Thrown();
            }
            deliveries.add(message);
            from = null;
            switch (now) {
                case "block" -> {
                    sleepUntil(nowMs + TROUBLE_MS);
                    hasWoken = true;
                }
                case "crawl" -> crawlsUntilMs = nowMs + TROUBLE_MS;
                case "leave" -> {
                    seat.close();
                    joinLater();
                }
                default -> LockSupport.parkNanos(nowMs < crawlsUntilMs ? CRAWL_NS : 0);
            }
        }

        @Override
        public void onEvent(Event event) {
            deliveries.add(event);
            from = null;
        }

        @Override
        public void onFellBehind(long position) {
            notice("fell-behind");
        }

        @Override
        public void onCaughtUp(long position) {
            notice("caught-up");
        }

        @Override
        public void onFailure(RuntimeException why) {
            if (!(why instanceof Thrown || why.getCause() instanceof Thrown)) {
                throw why;
            }
            notice("failed");
            joinLater();
        }

        private void joinLater() {
            CompletableFuture.delayedExecutor(TROUBLE_MS, TimeUnit.MILLISECONDS)
                    .execute(() -> commands.add("join " + name));
        }

        private void notice(String event) {
            Console.print("{'member':'%s','event':'%s','time_ms':%d}", name, event, System.currentTimeMillis());
        }

        private static void sleepUntil(long timeMs) {
            while (System.currentTimeMillis() < timeMs) {
                LockSupport.parkUntil(timeMs);
            }
        }
    }
}
