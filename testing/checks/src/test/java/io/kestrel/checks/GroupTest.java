package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Block;
import io.kestrel.client.Bookmark;
import io.kestrel.client.Event;
import io.kestrel.client.GroupMember;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriberGroup;
import io.kestrel.client.TurnedAwayException;
import io.kestrel.client.UnmatchedBookmarkException;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members of a group are promised what lone subscribers are. Message n has topic n modulo {@link #TOPICS}, and {@code behind_after} is 1 s. The
 * test itself polls, so that time can pass within a handler.
 */
class GroupTest {
    private static final int TOPICS = 10;
    private static final int PAYLOAD_BYTES = 200;

    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final Machine remote = rig.fabric.addMachine();
    private final Map<Long, Long> acknowledgedNs = new HashMap<>();
    private final List<Member> members = new ArrayList<>();

    private SubscriberGroup group;
    private long offered;
    private long bytesToRemote;
    private long lastDestination;
    private int mostReaders;

    GroupTest() {
        sender.onAcknowledged = () -> acknowledgedNs.put((long) sender.positions.size(), rig.world.nowNs());
        rig.tap(datagram -> {
            if (Address.ip(datagram.to()) == Address.ip(remote.address(0))) {
                bytesToRemote += datagram.bytes().length;
                lastDestination = datagram.to();
            }
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void membersWithAnyFiltersShareOneReaderAndEachGetsItsOwn(Via via) {
        open(via);
        Member whole = join(From.LIVE, Filter.ALL);
        Member blocks = joinForBlocks(From.LIVE);
        Member twice = join(From.LIVE, Filter.topic(3).orClient(1));
        Member events = join(From.LIVE, Filter.NONE.withEvents());
        List<Member> narrow = IntStream.range(0, TOPICS)
                .mapToObj(topic -> join(From.LIVE, Filter.topic(topic)))
                .toList();
        awaitLocated();

        publishInBackground(500, MS);
        readAll(500);
        sender.program.execute(sender.connection::close);
        pollUntil("the event has come", () -> !events.notices.isEmpty());

        for (Member each : List.of(whole, blocks, twice)) {
            assertThat(each.numbers).isEqualTo(numbers(1, 500));
            assertThat(each.notices).isEmpty();
        }
        for (int topic = 0; topic < TOPICS; topic++) {
            assertThat(narrow.get(topic).numbers).isEqualTo(numbers(1, 500, topic));
        }
        assertThat(events.numbers).isEmpty();
        assertThat(events.notices).containsExactly("CLOSED");
        assertThat(mostReaders).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void lateMembersShareOneReplayAndRejoinTheLiveReader(Via via) {
        publish(2000);
        open(via);
        Member live = join(From.LIVE, Filter.topic(1));
        awaitLocated();
        publishInBackground(1000, MS);
        long bytesBefore = bytesToRemote;

        List<Member> late = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            From from = i % 2 == 0 ? From.number(1 + 40L * i) : From.position(sender.positions.get(1 + 40L * i));
            late.add(i % 3 == 0 ? joinForBlocks(from) : join(from, Filter.ALL));
        }
        readAll(3000);
        pollUntil("all share one reader", () -> group.readers() == 1);

        for (int i = 0; i < late.size(); i++) {
            assertThat(late.get(i).numbers).isEqualTo(numbers(1 + 40L * i, 3000));
        }
        assertThat(live.numbers).isEqualTo(numbers(2001, 3000, 1));
        assertThat(live.notices).isEmpty();
        long streamBytes = sender.positions.get(3000L);
        assertThat(bytesToRemote - bytesBefore)
                .as("a copy for each would be about 30 times the stream")
                .isLessThan(6 * streamBytes);
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void blocksAreTheSameBytesHoweverTheyAreCutAndCannotBeWritten(Via via) {
        publish(300);
        open(via);
        From insideABatch = From.position(sender.positions.get(102L));
        Member early = joinForBlocks(insideABatch);
        publishInBackground(300, MS);
        readAll(600);
        Member late = joinForBlocks(insideABatch);
        pollUntil("both are at the same place", () -> late.member.position() == early.member.position());

        assertThat(late.bytes.toByteArray()).isEqualTo(early.bytes.toByteArray());
        assertThat((long) late.bytes.size()).isEqualTo(late.member.position() - insideABatch.value());
        CRC32C expected = new CRC32C();
        expected.update(early.bytes.toByteArray());
        assertThat(List.of(early.crc.getValue(), late.crc.getValue())).containsOnly(expected.getValue());
        assertThat(late.numbers).isEqualTo(numbers(102, 600));
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void memberIsToldBeforeAMessageThatGrewStaleInItsNeighboursTurn(Via via) {
        open(via);
        Member first = join(From.LIVE, Filter.ALL);
        List<Member> later =
                List.of(join(From.LIVE, Filter.ALL), join(From.LIVE, Filter.topic(1)), joinForBlocks(From.LIVE));
        awaitLocated();
        members.forEach(member -> member.onNumber = _ -> {
            members.forEach(each -> each.onNumber = _ -> {});
            rig.world.runFor(2 * SECOND);
        });

        publish(1);
        readAll(1);
        pollFor(SECOND);

        for (Member each : members) {
            assertThat(each.oldestUntoldNs).isLessThan(SECOND);
        }
        assertThat(first.numbers).containsExactly(1L);
        later.forEach(each -> assertThat(each.notices).containsExactly("fell behind", "caught up"));
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void slowMemberIsToldAndMovedAsideAndComesBackWhileItsNeighboursStayLive(Via via) {
        open(via);
        Member slow = join(From.LIVE, Filter.ALL);
        List<Member> others =
                List.of(join(From.LIVE, Filter.ALL), join(From.LIVE, Filter.topic(4)), joinForBlocks(From.LIVE));
        awaitLocated();
        slow.onNumber = number -> rig.world.runFor(number <= 300 ? 20 * MS : 0);

        publishInBackground(1000, 5 * MS);
        readAll(1000);
        pollUntil("it is back", () -> group.readers() == 1);

        assertThat(slow.numbers).isEqualTo(numbers(1, 1000));
        assertThat(slow.notices).containsExactly("fell behind", "caught up");
        assertThat(slow.oldestUntoldNs).isLessThan(1200 * MS);
        assertThat(others.get(0).numbers).isEqualTo(numbers(1, 1000));
        assertThat(others.get(1).numbers).isEqualTo(numbers(1, 1000, 4));
        assertThat(others.get(2).numbers).isEqualTo(numbers(1, 1000));
        for (Member other : others) {
            assertThat(other.notices).isEmpty();
            assertThat(other.oldestUntoldNs).isLessThan(500 * MS);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void memberThatThrowsOrLeavesEndsAloneAndResumesWhereItWas(Via via) {
        open(via);
        Member thrower = join(From.LIVE, Filter.ALL);
        Member leaver = join(From.LIVE, Filter.topic(5));
        Member stayer = join(From.LIVE, Filter.ALL);
        awaitLocated();
        thrower.onNumber = number -> assertThat(number).isLessThan(50);
        leaver.onNumber = _ -> leaver.member.close();

        publish(200);
        pollUntil("one has all", () -> stayer.numbers.size() == 200);
        assertThat(thrower.failure).hasCauseInstanceOf(AssertionError.class);
        assertThat(thrower.numbers).isEqualTo(numbers(1, 50));
        assertThat(leaver.numbers).containsExactly(5L);

        Bookmark mark = thrower.member.bookmark().orElseThrow();
        members.removeAll(List.of(thrower, leaver));
        Member byBookmark = add(new Member(), handler -> group.join(mark, Filter.ALL, handler));
        Member byPosition = join(From.position(leaver.member.position()), Filter.topic(5));
        readAll(200);

        assertThat(byBookmark.numbers).isEqualTo(numbers(51, 200));
        assertThat(byPosition.numbers).isEqualTo(numbers(6, 200, 5));
    }

    @Test
    void memberThatWasAsideKeepsItsReaderUntilItIsLevel() {
        open(Via.AUTO);
        Member blocker = join(From.LIVE, Filter.ALL);
        awaitLocated();
        blocker.onNumber = number -> {
            if (number == 1) {
                blocker.member.stepAside();
            } else if (number == 2) {
                Arrays.stream(rig.programs).forEach(Program::pause);
                rig.world.runFor(10 * SECOND);
            }
        };

        publish(100);
        rig.world.runFor(10 * MS);
        readAll(100);

        assertThat(blocker.numbers).isEqualTo(numbers(1, 100));
        assertThat(blocker.member.isAside()).isTrue();
    }

    @Test
    void twoLiveReadersBecomeOneThoughTheNewerAlwaysTrails() {
        open(Via.UDP);
        Member first = join(From.LIVE, Filter.ALL);
        awaitLocated();
        publishInBackground(4000, MS / 2);
        pollFor(100 * MS);
        long firstSocket = lastDestination;
        rig.hosts.forEach(node -> rig.fabric.cut(node, remote));
        rig.tap(datagram -> {
            if (Address.ip(datagram.to()) == Address.ip(firstSocket)) {
                rig.fabric.deliver(datagram, datagram.to() == firstSocket ? MS / 20 : 3 * MS);
            }
        });

        Member second = join(From.LIVE, Filter.ALL);
        pollUntil("they share one reader", () -> !second.numbers.isEmpty() && group.readers() == 1);
        assertThat(offered).as("no more than a round of tidying has passed").isLessThan(1600);
        readAll(4000);

        assertThat(first.numbers).isEqualTo(numbers(1, 4000));
        assertThat(second.numbers).isEqualTo(numbers(second.numbers.getFirst(), 4000));
    }

    @Test
    void slowMemberDoesNotHoldUpTheReplayThatItShares() {
        publish(1000);
        open(Via.UDP);
        Member slow = join(From.START, Filter.ALL);
        Member quick = join(From.START, Filter.ALL);
        slow.onNumber = _ -> rig.world.runFor(5 * MS);

        pollUntil("one has all", () -> quick.numbers.size() == 1000);
        assertThat(slow.numbers).hasSizeLessThan(500);
        readAll(1000);

        assertThat(List.of(slow.numbers, quick.numbers)).containsOnly(numbers(1, 1000));
    }

    @Test
    void memberWithAFalsePlaceFailsAloneAndIsNeverSilent() {
        publish(20);
        open(Via.UDP);
        Member sound = join(From.START, Filter.ALL);
        readAll(20);
        Bookmark mark = sound.member.bookmark().orElseThrow();
        Bookmark forged = new Bookmark(mark.position(), mark.streamId(), mark.batchPosition(), mark.checksum() ^ 1);

        Member resumed = add(new Member(), handler -> group.join(forged, Filter.ALL, handler));
        pollUntil("it has failed", () -> resumed.failure != null);
        group.join(From.position(mark.position() - 8), Filter.ALL, _ -> {});

        assertThat(resumed.failure).isInstanceOf(UnmatchedBookmarkException.class);
        assertThatThrownBy(() -> pollFor(SECOND)).hasMessageContaining("is not the start of a message");
        publish(1);
        pollUntil("the first reads on", () -> sound.numbers.size() == 21);
        assertThat(resumed.numbers).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void memberThatStartsAtATimeToComeGetsNothingEarlier(Via via) {
        open(via);
        Member whole = join(From.LIVE, Filter.ALL);
        awaitLocated();
        publish(1);
        readAll(1);
        From later = From.time(Instant.EPOCH.plusNanos(whole.lastTimeNs + SECOND));
        List<Member> timed = List.of(join(later, Filter.ALL), joinForBlocks(later));
        awaitLocated();

        publish(10);
        pollFor(2 * SECOND);
        publish(10);
        readAll(21);

        timed.forEach(each -> assertThat(each.numbers).isEqualTo(numbers(12, 21)));
        pollUntil("all share one reader", () -> group.readers() == 1);
    }

    @Test
    void groupOverUdpIsSentOnlyWhatItsPresentMembersWant() {
        open(Via.UDP);
        Member narrow = join(From.LIVE, Filter.topic(2));
        Member wide = join(From.LIVE, Filter.ALL);
        awaitLocated();
        long forBoth = bytesFor(1000);

        members.remove(wide);
        wide.member.close();
        pollFor(SECOND);
        long forOne = bytesFor(1000);
        Member added = join(From.LIVE, Filter.topic(7));
        pollUntil("it has merged", () -> added.member.isLocated() && group.readers() == 1);
        bytesFor(1000);

        assertThat(forOne).isLessThan(forBoth / 3);
        assertThat(narrow.numbers).isEqualTo(numbers(1, 3000, 2));
        assertThat(added.numbers).isEqualTo(numbers(2001, 3000, 7));
    }

    @Test
    void limitedKeyGivesItsMembersOnlyItsOwnUntilItIsRevoked() {
        Key limited = rig.nodeKey.issue(new Grant(77, Grant.Role.SUBSCRIBE, 2, 2, new ReadLimit(3, 5, false)));
        open(rig.hosts.getFirst(), limited, Via.AUTO);
        Member all = join(From.START, Filter.ALL);
        Member one = join(From.START, Filter.topic(4));

        assertThatThrownBy(() -> join(From.LIVE, Filter.topic(5))).hasMessageContaining("may read only");
        assertThatThrownBy(() -> joinForBlocks(From.LIVE)).hasMessageContaining("Blocks hold the whole stream");
        publish(100);
        readAll(100);
        rig.revoke(limited);
        pollUntil("both have ended", () -> all.failure != null && one.failure != null);

        assertThat(List.of(all.failure, one.failure)).hasOnlyElementsOfType(TurnedAwayException.class);
        assertThat(all.numbers).hasSize(20).allMatch(number -> number % TOPICS == 3 || number % TOPICS == 4);
        assertThat(one.numbers).isEqualTo(numbers(1, 100, 4));
        assertThat(group.readers()).isZero();
    }

    @Test
    void everyMemberIsToldWhenTheSourceIsLostAndFound() {
        open(Via.UDP);
        join(From.LIVE, Filter.ALL);
        joinForBlocks(From.LIVE);
        awaitLocated();

        Arrays.stream(rig.programs).forEach(Program::pause);
        pollFor(5 * SECOND);
        members.forEach(each -> assertThat(each.member.isBehind()).isTrue());
        Arrays.stream(rig.programs).forEach(Program::resume);
        pollUntil("all are level", () -> members.stream().noneMatch(each -> each.member.isBehind()));

        members.forEach(each -> assertThat(each.notices).containsExactly("source lost", "source found"));
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void memberThatMovesDuringAnOutageIsNotToldThatItHasEnded(Via via) {
        open(via);
        Member moving = join(From.LIVE, Filter.ALL);
        join(From.LIVE, Filter.ALL);
        awaitLocated();
        publishInBackground(5, MS);
        readAll(5);

        Arrays.stream(rig.programs).forEach(Program::pause);
        moving.member.stepAside();
        pollFor(4 * SECOND);

        assertThat(mostReaders).isEqualTo(2);
        members.forEach(each -> assertThat(each.notices).containsExactly("source lost"));
        Arrays.stream(rig.programs).forEach(Program::resume);
        pollUntil("all are level", () -> members.stream().noneMatch(each -> each.member.isBehind()));
        members.forEach(each -> assertThat(each.notices).containsExactly("source lost", "source found"));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 40})
    void anyNumberOfEquallySlowMembersAreSetAsideAndTheirNeighbourKeepsUp(int count) {
        open(Via.AUTO);
        Member quick = join(From.LIVE, Filter.ALL);
        List<Member> slow = IntStream.range(0, count)
                .mapToObj(_ -> join(From.LIVE, Filter.ALL))
                .toList();
        awaitLocated();
        slow.forEach(each -> each.onNumber = _ -> rig.world.runFor(120 * MS / count));

        publishInBackground(500, 10 * MS);
        pollFor(5500 * MS);

        assertThat(quick.numbers).isEqualTo(numbers(1, 500));
        assertThat(quick.notices).isEmpty();
        assertThat(quick.member.isAside()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distantMemberIsServedWithoutAPauseWhileOthersKeepLeavingOrJoining(boolean isJoining) {
        rig.hosts.forEach(node -> rig.fabric.lengthen(node, remote, 200 * MS));
        open(Via.UDP);
        Member steady = join(From.LIVE, Filter.topic(1));
        List<Member> others = IntStream.range(0, 100)
                .mapToObj(rank -> join(From.LIVE, Filter.topic(100 + 2 * rank)))
                .toList();
        awaitLocated();
        pollFor(SECOND);

        publishInBackground(6000, 2 * MS);
        for (int round = 0; round < 100; round++) {
            if (isJoining) {
                join(From.LIVE, Filter.topic(1000 + 2 * round));
            } else {
                others.get(round).member.close();
            }
            pollFor(120 * MS);
        }
        pollUntil("all share one reader", () -> steady.numbers.size() == 600 && group.readers() == 1);

        assertThat(steady.numbers).isEqualTo(numbers(1, 6000, 1));
        assertThat(steady.notices).isEmpty();
        assertThat(steady.oldestUntoldNs).as("the way takes 100 ms").isLessThan(200 * MS);
    }

    @Test
    void memberThatMovesWithoutAMajorityIsLetInWithItsGroupsPass() {
        publish(3000);
        rig.hosts.forEach(node -> rig.fabric.throttle(node, remote, 200_000, 64_000));
        open(Via.UDP);
        Member moving = join(From.START, Filter.ALL);
        pollUntil("it has begun", () -> !moving.numbers.isEmpty());
        int survivor = rig.follower();
        IntStream.range(0, 3).filter(id -> id != survivor).forEach(id -> rig.programs[id].kill());
        pollFor(2 * SECOND);
        assertThat(moving.numbers).hasSizeLessThan(2900);

        moving.member.stepAside();
        readAll(3000);

        assertThat(moving.numbers).isEqualTo(numbers(1, 3000));
    }

    @Test
    void handlerThatClosesTheGroupIsTheLastToBeCalled() {
        open(Via.AUTO);
        IntStream.range(0, 3).forEach(_ -> join(From.LIVE, Filter.ALL).onNumber = _ -> group.close());
        joinForBlocks(From.LIVE);
        awaitLocated();

        publish(10);
        pollFor(100 * MS);

        assertThat(members.stream().flatMap(each -> each.numbers.stream())).containsExactly(1L);
        assertThatThrownBy(() -> join(From.LIVE, Filter.ALL)).isInstanceOf(IllegalStateException.class);
    }

    private void open(Via via) {
        open(via == Via.UDP ? remote : rig.hosts.get(rig.follower()), rig.key(Grant.Role.SUBSCRIBE, 0), via);
    }

    private void open(Machine host, Key key, Via via) {
        Program program = host.start("group");
        Subscriber.Options options = new Subscriber.Options(via, List.of());
        group = new SubscriberGroup(program.host(), program.host().networks().get(), rig.cluster, key, options);
    }

    private Member join(From from, Filter filter) {
        return add(new Member(), handler -> group.join(from, filter, handler));
    }

    private Member joinForBlocks(From from) {
        return add(new BlockMember(), handler -> group.join(from, Filter.ALL, handler));
    }

    private Member add(Member added, Function<Member, GroupMember> joining) {
        added.member = joining.apply(added);
        members.add(added);
        return added;
    }

    private void awaitLocated() {
        pollUntil("all are located", () -> members.stream().allMatch(each -> each.member.isLocated()));
    }

    private long bytesFor(int messages) {
        long before = bytesToRemote;
        long last = offered + messages;
        publishInBackground(messages, MS / 10);
        readAll(last);
        return bytesToRemote - before;
    }

    private boolean offer() {
        byte[] payload = new byte[PAYLOAD_BYTES];
        Arrays.fill(payload, (byte) (offered + 1));
        Publisher.Offer offer = sender.publisher.offer(
                offered + 1, (offered + 1) % TOPICS, new UnsafeBuffer(payload), 0, PAYLOAD_BYTES);
        offered += offer == Publisher.Offer.ACCEPTED ? 1 : 0;
        return offer == Publisher.Offer.ACCEPTED;
    }

    private void publish(int count) {
        for (int i = 0; i < count; i++) {
            rig.await("a message is accepted", this::offer);
        }
        rig.await("all are sequenced", () -> sender.positions.size() == offered);
    }

    private void publishInBackground(int count, long gapNs) {
        if (count > 0) {
            rig.world.after(gapNs, () -> publishInBackground(count - (offer() ? 1 : 0), gapNs));
        }
    }

    private void readAll(long last) {
        pollUntil(
                "every member has passed message " + last,
                () -> sender.positions.size() >= last
                        && members.stream().allMatch(each -> each.member.position() > sender.positions.get(last)));
    }

    private void pollFor(long durationNs) {
        long endNs = rig.world.nowNs() + durationNs;
        pollUntil("the time is up", () -> rig.world.nowNs() >= endNs);
    }

    private void pollUntil(String what, BooleanSupplier condition) {
        for (long endNs = rig.world.nowNs() + 30 * SECOND; !condition.getAsBoolean(); ) {
            assertThat(rig.world.nowNs()).as(what).isLessThan(endNs);
            rig.world.runFor(group.poll() == 0 ? MS / 2 : MS / 100);
            mostReaders = Math.max(mostReaders, group.readers());
        }
    }

    private static List<Long> numbers(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private static List<Long> numbers(long first, long last, int topic) {
        return numbers(first, last).stream()
                .filter(number -> number % TOPICS == topic)
                .toList();
    }

    private class Member implements GroupMember.Handler {
        final List<Long> numbers = new ArrayList<>();
        final List<String> notices = new ArrayList<>();
        final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        final CRC32C crc = new CRC32C();
        GroupMember member;
        LongConsumer onNumber = _ -> {};
        RuntimeException failure;
        long oldestUntoldNs;
        long lastTimeNs;

        @Override
        public void onMessage(Message message) {
            long number = message.number();
            if (message.seq() != number || message.topic() != number % TOPICS || message.bytes()[0] != (byte) number) {
                throw new KestrelException("Message " + number + " is not what was sent.");
            }
            numbers.add(number);
            lastTimeNs = message.timeNs();
            long ageNs = rig.world.nowNs() - acknowledgedNs.getOrDefault(number, rig.world.nowNs());
            oldestUntoldNs = member.isBehind() ? oldestUntoldNs : Math.max(oldestUntoldNs, ageNs);
            onNumber.accept(number);
        }

        @Override
        public void onEvent(Event event) {
            notices.add(event.kind().name());
        }

        @Override
        public void onFellBehind(long position) {
            notices.add("fell behind");
        }

        @Override
        public void onCaughtUp(long position) {
            notices.add("caught up");
        }

        @Override
        public void onSourceLost(long position) {
            notices.add("source lost");
        }

        @Override
        public void onSourceFound(long position) {
            notices.add("source found");
        }

        @Override
        public void onFailure(RuntimeException why) {
            failure = why;
        }
    }

    private final class BlockMember extends Member implements GroupMember.BlockHandler {
        @Override
        public void onBlock(Block block) {
            int before = numbers.size();
            block.forEach(super::onMessage);
            assertThat(block.messages()).isEqualTo(numbers.size() - before);

            ByteBuffer view = block.bytes();
            assertThat(view.isReadOnly()).isTrue();
            byte[] copy = new byte[block.length()];
            view.get(copy);
            bytes.writeBytes(copy);
            block.addTo(crc);
        }

        @Override
        public void onMessage(Message message) {
            throw new KestrelException("A reader of blocks was given a message.");
        }
    }
}
