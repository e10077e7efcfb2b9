package io.kestrel.bench;

import io.kestrel.client.Connection;
import io.kestrel.client.Publisher;
import io.kestrel.log.Geometry;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/** One thread's gateways. It offers whatever is due, sends it at once, and then takes the answers that have come. */
final class Loader implements Worker {
    private static final int OFFERS_PER_CYCLE = 512;
    /** A loader with many connections offers more in a cycle, so that their datagrams fill up when it is behind. */
    private static final int OFFERS_PER_LINK = 16;

    /**
     * A gateway with a connection of its own offers all that is due in one turn, as its own thread would. After this many turns the
     * loader sends, and takes answers, so that neither waits until it has been round hundreds of gateways.
     */
    private static final int TURNS_PER_CYCLE = 16;

    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A connection, and those of its gateways that it has pushed back. */
    static final class Link {
        final Connection connection;
        final ArrayDeque<Gateway> blocked = new ArrayDeque<>();
        int gateways;
        boolean offeredTo;

        Link(Connection connection) {
            this.connection = connection;
        }
    }

    final Tally tally;
    /** Null unless the plan has a service. It is set before the thread starts. */
    ResultInbox results;

    private final String name;
    private final Network network;
    private final RunClock clock;
    private final Payloads payloads;
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Geometry.MAX_PAYLOAD_BYTES + Payloads.SLACK_BYTES]);
    private final List<Gateway> gateways = new ArrayList<>();
    private final DueTimes dueTimes = new DueTimes();
    private final ArrayDeque<Link> offeredTo = new ArrayDeque<>();
    private final AtomicLong answers = new AtomicLong();

    private Link[] links = {};
    private long systemNs;
    private long answerNs;
    private boolean answerTimeIsKnown;
    private long accepted;
    private long answered;
    private long relayedAnswers;
    private boolean usesRelays;
    private int blocked;
    private volatile boolean open;
    private volatile boolean done;

    Loader(String name, Network network, RunClock clock, Payloads payloads, Tally tally) {
        this.name = name;
        this.network = network;
        this.clock = clock;
        this.payloads = payloads;
        this.tally = tally;
    }

    /** Before the thread starts. The connection must be on this loader's network. */
    Link addLink(Connection connection, boolean usesRelay) {
        usesRelays = usesRelay;
        links = Arrays.copyOf(links, links.length + 1);
        links[links.length - 1] = new Link(connection);
        return links[links.length - 1];
    }

    /** Before the thread starts. */
    void addGateway(Link link, int index, Ledger ledger, Arrivals arrivals) {
        Gateway gateway = new Gateway(this, gateways.size(), link, index, ledger, arrivals);
        gateways.add(gateway);
        link.gateways++;
        dueTimes.set(gateway.slot, gateway.nextDueNs());
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public int doWork() {
        systemNs = System.nanoTime();
        int work = offerWhatIsDue(clock.of(systemNs));
        while (!offeredTo.isEmpty()) {
            Link link = offeredTo.remove();
            link.offeredTo = false;
            work += poll(link);
        }
        if (links.length > 1) {
            network.select();
        }
        for (Link link : links) {
            work += poll(link);
        }
        work += results == null ? 0 : results.poll();
        publishProgress();
        return work;
    }

    @Override
    public long patienceNs() {
        long nowNs = clock.nowNs();
        long patienceNs = Math.min(nextDueNs(), nowNs + MAX_SLEEP_NS) - nowNs;
        for (int i = 0; i < links.length && patienceNs > 0; i++) {
            patienceNs = Math.min(patienceNs, links[i].connection.patienceNs());
        }
        return Math.max(0, patienceNs);
    }

    /** Counts an answer, and returns when it came: the clock is read once for all that one poll brings. */
    long onAnswer() {
        answered++;
        if (!answerTimeIsKnown) {
            answerTimeIsKnown = true;
            answerNs = clock.nowNs();
        }
        return answerNs;
    }

    /** Any thread: whether every gateway has its client ID, and its relay if it is to use one. */
    boolean isOpen() {
        return open;
    }

    /** Any thread: whether every message has been offered and answered. */
    boolean isDone() {
        return done;
    }

    /** Any thread. */
    long answers() {
        return answers.getAcquire();
    }

    /** After the thread has ended: gives up on what is left. */
    void close(Findings violations) {
        answerTimeIsKnown = false;
        for (Link link : links) {
            link.connection.close();
        }
        network.close();
        for (Gateway gateway : gateways) {
            if (gateway.ledger.unanswered() > 0) {
                violations.add("client " + gateway.ledger.client + " was never told the outcome of some messages");
            }
        }
    }

    /** After the thread has ended. */
    long relayedAnswers() {
        return relayedAnswers;
    }

    /** After {@link #close}. */
    void abandonBacklog() {
        long nowNs = clock.nowNs();
        gateways.forEach(gateway -> gateway.abandonBacklog(nowNs));
    }

    private int offerWhatIsDue(long nowNs) {
        int offers = 0;
        int most = Math.max(OFFERS_PER_CYCLE, OFFERS_PER_LINK * links.length);
        for (int turns = 0; turns < TURNS_PER_CYCLE && offers < most && nextDueNs() <= nowNs; ) {
            Gateway gateway = gateways.get(dueTimes.earliestSlot());
            boolean isAlone = gateway.link.gateways == 1;
            offers += offer(gateway, isAlone ? OFFERS_PER_CYCLE : 1, nowNs);
            turns += isAlone ? 1 : 0;
        }
        return offers;
    }

    /** Offers that gateway's due messages, up to that many, and returns how many offers it made. */
    private int offer(Gateway gateway, int most, long nowNs) {
        Link link = gateway.link;
        int offers = 0;
        Publisher.Offer offer;
        do {
            offer = gateway.offer(payloads, scratch, nowNs);
            offers++;
        } while (offer == Publisher.Offer.ACCEPTED && offers < most && gateway.nextDueNs() <= nowNs);
        boolean isAccepted = offer == Publisher.Offer.ACCEPTED;
        accepted += isAccepted ? offers : offers - 1;
        dueTimes.set(gateway.slot, isAccepted ? gateway.nextDueNs() : Arrivals.NEVER);
        if (!link.offeredTo && (isAccepted || offers > 1)) {
            link.offeredTo = true;
            offeredTo.add(link);
        }
        if (!isAccepted && offer != Publisher.Offer.ENDED) {
            blocked++;
            link.blocked.add(gateway);
        }
        return offers;
    }

    private int poll(Link link) {
        answerTimeIsKnown = false;
        long answeredBefore = answered;
        int work = link.connection.poll(systemNs);
        if (work > 0) {
            relayedAnswers += usesRelays && link.connection.isRelayed() ? answered - answeredBefore : 0;
            systemNs = System.nanoTime();
            for (; !link.blocked.isEmpty(); blocked--) {
                Gateway gateway = link.blocked.remove();
                gateway.onUnblocked(clock.of(systemNs));
                dueTimes.set(gateway.slot, gateway.nextDueNs());
            }
        }
        return work;
    }

    private long nextDueNs() {
        return dueTimes.earliestNs();
    }

    private void publishProgress() {
        answers.setRelease(answered);
        if (!open) {
            open = gateways.stream().allMatch(gateway -> gateway.state() == Publisher.State.OPEN)
                    && (!usesRelays || Arrays.stream(links).allMatch(link -> link.connection.isRelayed()));
        }
        if (nextDueNs() == Arrivals.NEVER && blocked == 0 && answered == accepted) {
            done = true;
        }
    }
}
