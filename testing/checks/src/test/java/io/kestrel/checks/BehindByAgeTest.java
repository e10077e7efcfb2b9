package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A subscriber is told by age, by every route. Nothing here leaves memory, {@code behind_after} is 1 s, and all times are
 * virtual. The test itself polls, so that it can stop polling, and so that time can pass within the handler.
 */
class BehindByAgeTest implements Subscriber.Handler {
    private static final long HOUR_NS = 3600 * SECOND;

    enum Route {
        NODE_MEMORY,
        NODE_UDP,
        RELAY_MEMORY,
        RELAY_UDP
    }

    private final Rig rig = new Rig(Long.MAX_VALUE, 16, 1 << 20);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
    private final Machine relayHost = rig.fabric.addMachine();
    private final Machine readerHost = rig.fabric.addMachine();
    private final List<String> notices = new ArrayList<>();
    private final Map<Long, Long> acknowledgedNs = new HashMap<>();

    private Subscriber subscriber;
    private Filter filter = Filter.ALL;
    private long handlingNs;
    private long lastSeq;
    private boolean behind;
    private long oldestUntoldNs;
    private long oldestUnreadWhenCaughtUpNs;
    private long toldLagNs;
    private long toldLagBytes;

    BehindByAgeTest() {
        sender.onAcknowledged = () -> acknowledgedNs.put((long) sender.positions.size(), rig.world.nowNs());
    }

    @Test
    void aStoppedSubscriberIsToldBeforeItsFirstStaleEvent() {
        filter = Filter.ALL.withEvents();
        subscribe(Route.NODE_MEMORY, From.LIVE);

        sender.program.execute(sender.connection::close);
        rig.world.runFor(5 * SECOND);
        pollFor(SECOND);

        assertThat(notices).containsExactly("fell behind", "CLOSED", "caught up");
    }

    @ParameterizedTest
    @EnumSource
    void aStoppedSubscriberIsToldBeforeItsFirstStaleMessageThoughItsClockIsAnHourBehind(Route route) {
        readerHost.jumpWallClock(-HOUR_NS);
        relayHost.jumpWallClock(-HOUR_NS);
        subscribe(route, From.LIVE);

        publishInBackground(500, 20 * MS);
        rig.world.runFor(10 * SECOND);
        readAll(501);

        assertToldOnceAndInTime();
        assertThat(toldLagNs).isBetween(7 * SECOND, 10_100 * MS);
        assertThat(toldLagBytes).isGreaterThan(Sender.PAYLOAD_BYTES);
        assertThat(subscriber.lagNs()).isZero();
        assertThat(subscriber.lagBytes()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aStoppedSubscriberIsToldOfOneOldMessageWithNothingBehindIt(Route route) {
        subscribe(route, From.LIVE);

        sender.publish(1);
        rig.world.runFor(15 * SECOND);
        readAll(2);

        assertToldOnceAndInTime();
    }

    @ParameterizedTest
    @EnumSource
    void aSubscriberIsNotToldThatItHasCaughtUpByAnAnswerFromBeforeItsPause(Route route) {
        subscribe(route, From.LIVE);
        sender.publish(1);
        rig.world.runFor(2 * SECOND);
        pollUntil("it has the late message", () -> lastSeq == 2);

        // Its source forgets it meanwhile, and so does not send the next message.
        rig.world.runFor(11 * SECOND);
        sender.publish(1);
        rig.world.runFor(4 * SECOND);
        readAll(3);

        assertThat(oldestUnreadWhenCaughtUpNs).isLessThan(500 * MS);
    }

    @ParameterizedTest
    @EnumSource
    void aSubscriberThatPollsOnceASecondUntilThereIsNothingToDoIsToldThatItHasCaughtUp(Route route) {
        subscribe(route, From.LIVE);
        sender.publish(1);
        rig.world.runFor(500 * MS);

        for (int round = 0; round < 3; round++) {
            rig.world.runFor(SECOND);
            pollUntil("there is nothing to do", () -> subscriber.poll(this) == 0);
        }

        assertToldOnceAndInTime();
    }

    @ParameterizedTest
    @CsvSource({"NODE_UDP, 400", "RELAY_UDP, 400", "NODE_MEMORY, 600", "RELAY_MEMORY, 600"})
    void aSubscriberThatPollsOnceATickIsToldThatItHasCaughtUp(Route route, long tickMs) {
        fallBehindAndPollOnceEvery(tickMs * MS, route);

        assertToldOnceAndInTime();
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE_UDP", "RELAY_UDP"})
    void aUdpSubscriberThatPollsOnceALongTickIsToldThatItHasCaughtUp(Route route) {
        fallBehindAndPollOnceEvery(600 * MS, route);

        assertToldOnceAndInTime();
    }

    /** Far more offers come between two of these polls than one call takes from a socket, and a relay's new ticket lies behind them. */
    @ParameterizedTest
    @CsvSource({"NODE_UDP, 4", "RELAY_UDP, 4", "NODE_UDP, 7", "RELAY_UDP, 7", "RELAY_UDP, 9"})
    void aUdpSubscriberThatPollsOnceInSomeSecondsIsToldThatItHasCaughtUp(Route route, int seconds) {
        fallBehindAndPollOnceEvery(seconds * SECOND, route);

        assertToldOnceAndInTime();
    }

    @Test
    void aSubscriberThatIsPolledTooSeldomToKeepASessionSaysSo() {
        subscribe(Route.RELAY_UDP, From.LIVE);

        for (int tick = 0; tick < 8; tick++) {
            rig.world.runFor(20 * SECOND);
            subscriber.poll(this);
        }

        assertThat(subscriber.lacksSource()).isTrue();
        assertThat(subscriber.whyNoSource()).contains("was not polled for 20 s");
    }

    @Test
    void aLiveSubscriberThatIsSilentIsSentNoOffers() {
        subscribe(Route.NODE_UDP, From.LIVE);
        rig.world.runFor(10 * MS);
        List<Datagram> sent = new ArrayList<>();
        rig.tap(sent::add);

        rig.world.runFor(5 * SECOND);

        assertThat(sent)
                .isNotEmpty()
                .noneMatch(datagram -> Address.ip(datagram.to()) == Address.ip(readerHost.address(0)));
    }

    @ParameterizedTest
    @EnumSource(names = {"RELAY_MEMORY", "RELAY_UDP"})
    void aSubscriberIsNotToldThatItHasCaughtUpAtTheEndOfARelayThatWasCutOffDuringItsPause(Route route) {
        subscribe(route, From.LIVE);
        publishInBackground(300, 10 * MS);
        rig.world.runFor(150 * MS);

        rig.hosts.forEach(host -> rig.fabric.cut(host, relayHost));
        rig.world.runFor(1850 * MS);
        pollFor(500 * MS);
        rig.hosts.forEach(host -> rig.fabric.mend(host, relayHost));
        readAll(301);

        assertThat(oldestUnreadWhenCaughtUpNs).isLessThan(SECOND);
    }

    @Test
    void aSubscriberThatHasEveryMessageDoesNotLagForTheMarkerAfterThem() {
        subscribe(Route.NODE_MEMORY, From.LIVE);
        sender.publish(1);
        readAll(2);

        rig.world.runFor(3 * SECOND);

        assertThat(subscriber.lagNs()).isZero();
        assertThat(subscriber.lagBytes()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aSlowHandlerIsToldInTheMiddleOfABurst(Route route) {
        subscribe(route, From.LIVE);
        handlingNs = 50 * MS;

        sender.publish(100);
        readAll(101);

        assertToldOnceAndInTime();
        assertThat(toldLagNs).isGreaterThan(SECOND);
    }

    @ParameterizedTest
    @EnumSource
    void aSubscriberThatHoversAroundTheLimitIsToldOnce(Route route) {
        subscribe(route, From.LIVE);
        publishInBackground(600, 20 * MS);

        while (lastSeq < 500) {
            long ageNs = rig.world.nowNs() - acknowledgedNs.getOrDefault(lastSeq + 1, rig.world.nowNs());
            boolean aimsHigh = lastSeq / 50 % 2 == 0;
            handlingNs = ageNs < (aimsHigh ? 1300 : 900) * MS ? 30 * MS : 10 * MS;
            pollOnce();
        }
        handlingNs = 0;
        readAll(601);

        assertToldOnceAndInTime();
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE_UDP", "RELAY_MEMORY", "RELAY_UDP"})
    void aSubscriberBehindAThinLinkIsToldOnceEvenIfTheLinkIsItsRelays(Route route) {
        subscribe(route, From.LIVE);
        Machine starved = route == Route.NODE_UDP ? readerHost : relayHost;
        rig.hosts.forEach(host -> rig.fabric.throttle(host, starved, 100_000, 8_000));
        // Or it would go round its relay.
        rig.hosts.stream().filter(_ -> route == Route.RELAY_UDP).forEach(host -> rig.fabric.cut(host, readerHost));

        publishInBackground(1500, 3 * MS);
        pollUntil("it is told", () -> behind);
        pollUntil("all is published", () -> sender.positions.size() == 1501);
        assertThat(subscriber.lagBytes()).isGreaterThan(100_000);
        rig.hosts.forEach(host -> rig.fabric.throttle(host, starved, 0, 0));
        readAll(1501);

        assertToldOnceAndInTime();
    }

    @ParameterizedTest
    @EnumSource
    void aQuietStreamRaisesNoAlarmHoweverRarelyItIsPolledAndThoughTheClockIsAnHourAhead(Route route) {
        readerHost.jumpWallClock(HOUR_NS);
        relayHost.jumpWallClock(HOUR_NS);
        subscribe(route, From.LIVE);

        for (long silenceNs : List.of(5 * SECOND, 15 * SECOND)) {
            rig.world.runFor(silenceNs);
            readAll(sender.publish(1).positions.size());
            pollFor(10 * SECOND);
            readAll(sender.publish(1).positions.size());
        }

        assertThat(notices).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aFailOverToALeaderWithAnotherClockRaisesNoAlarm(Route route) {
        subscribe(route, From.LIVE);
        rig.hosts.stream()
                .filter(host -> host != rig.hosts.get(rig.leader()))
                .forEach(host -> host.jumpWallClock(HOUR_NS));
        publishInBackground(200, 10 * MS);
        pollFor(500 * MS);

        rig.programs[rig.leader()].kill();
        readAll(201);

        assertThat(notices).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE_MEMORY", "NODE_UDP"})
    void aReplayThatWasNeverLiveIsToldNothingThoughItPassesWhereTheStreamOnceEnded(Route route) {
        publishInBackground(800, 10 * MS);
        rig.world.runFor(3 * SECOND);
        handlingNs = 9 * MS;

        subscribe(route, From.START);
        pollUntil("it has begun", () -> lastSeq > 0);
        assertThat(subscriber.lagNs()).isGreaterThan(SECOND);
        readAll(801);

        assertThat(notices).isEmpty();
    }

    @Override
    public void onMessage(Message message) {
        assertThat(message.seq()).isEqualTo(lastSeq == 0 ? message.seq() : lastSeq + 1);
        assertThat(message.number()).isEqualTo(message.seq());
        lastSeq = message.seq();
        long ageNs = rig.world.nowNs() - acknowledgedNs.getOrDefault(lastSeq, rig.world.nowNs());
        oldestUntoldNs = behind ? oldestUntoldNs : Math.max(oldestUntoldNs, ageNs);
        if (handlingNs > 0) {
            rig.world.runFor(handlingNs);
        }
    }

    @Override
    public void onEvent(Event event) {
        notices.add(event.kind().name());
    }

    @Override
    public void onFellBehind(long position) {
        notices.add("fell behind");
        behind = true;
        toldLagNs = subscriber.lagNs();
        toldLagBytes = subscriber.lagBytes();
    }

    @Override
    public void onCaughtUp(long position) {
        notices.add("caught up");
        behind = false;
        long ageNs = rig.world.nowNs() - acknowledgedNs.getOrDefault(lastSeq + 1, rig.world.nowNs());
        oldestUnreadWhenCaughtUpNs = Math.max(oldestUnreadWhenCaughtUpNs, ageNs);
    }

    private void fallBehindAndPollOnceEvery(long tickNs, Route route) {
        subscribe(route, From.LIVE);
        sender.publish(1);
        rig.world.runFor(2 * SECOND);
        for (int tick = 0; tick < 20; tick++) {
            subscriber.poll(this);
            rig.world.runFor(tickNs);
        }
        assertThat(lastSeq).isEqualTo(2);
    }

    private void assertToldOnceAndInTime() {
        assertThat(notices).containsExactly("fell behind", "caught up");
        assertThat(oldestUntoldNs)
                .as("the oldest message that came without a warning")
                .isLessThan(1250 * MS);
    }

    private void subscribe(Route route, From from) {
        Machine host = switch (route) {
            case NODE_MEMORY -> rig.hosts.get(rig.leader());
            case RELAY_MEMORY -> relayHost;
            case NODE_UDP, RELAY_UDP -> readerHost;
        };
        Via via = host == readerHost ? Via.UDP : Via.AUTO;
        List<Long> feeds = route == Route.RELAY_MEMORY || route == Route.RELAY_UDP ? List.of(startRelay()) : List.of();
        Program program = host.start("subscriber");
        Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        subscriber = new Subscriber(
                program.host(),
                program.host().networks().get(),
                rig.cluster,
                key,
                from,
                new Subscriber.Options(via, feeds).with(filter));
        pollUntil("it has found its place", subscriber::isLocated);
        if (from.kind() == From.Kind.LIVE) {
            pollFor(SECOND);
            assertThat(subscriber.via()).isEqualTo(via == Via.UDP ? Via.UDP : Via.SHM);
        }
    }

    private long startRelay() {
        Program program = relayHost.start("relay");
        long address = relayHost.address(7600);
        Relay relay = new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), address, List.of());
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return address;
    }

    private void publishInBackground(int messages, long gapNs) {
        if (messages > 0) {
            rig.world.after(gapNs, () -> publishInBackground(sender.offer() ? messages - 1 : messages, gapNs));
        }
    }

    private void readAll(int messages) {
        pollUntil("it has read all and is level", () -> lastSeq == messages && !behind);
    }

    private void pollFor(long durationNs) {
        long endNs = rig.world.nowNs() + durationNs;
        pollUntil("the time has passed", () -> rig.world.nowNs() >= endNs);
    }

    private void pollUntil(String what, BooleanSupplier condition) {
        long endNs = rig.world.nowNs() + 60 * SECOND;
        while (!condition.getAsBoolean()) {
            assertThat(rig.world.nowNs()).as(what).isLessThan(endNs);
            pollOnce();
        }
    }

    private void pollOnce() {
        subscriber.poll(this);
        rig.world.runFor(MS);
    }
}
