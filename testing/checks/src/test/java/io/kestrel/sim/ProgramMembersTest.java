package io.kestrel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program runs while every node of its cluster file is replaced, and then opens something new. */
class ProgramMembersTest {
    private static final int CLIENT = 900;

    private final Stage stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
    private final MemberChanges changes = new MemberChanges(stage.venue);
    private final Client client = new Client(stage.venue);

    @Test
    void newSubscriberStartsFromTheMembersThatAConnectionHasLearned() {
        Publisher _ = client.openPublisher();
        replaceEveryFounder();

        Subscriber subscriber = client.subscribe();

        stage.await("it has found its place", subscriber::isLocated);
    }

    @Test
    void newConnectionStartsFromTheMembersThatASubscriberHasLearned() {
        Subscriber _ = client.subscribe();
        replaceEveryFounder();

        Publisher publisher = client.openPublisher();

        stage.await("it has opened", () -> publisher.state() == Publisher.State.OPEN);
    }

    @Test
    void connectionThatKnowsOnlyTheFoundersTakesTheMembersThatItsProgramLearnsLater() {
        Client busy = new Client(stage.venue);
        Subscriber _ = busy.subscribe();
        replaceEveryFounder();
        Publisher publisher = client.openPublisher();
        stage.world.runFor(World.SECOND);

        MemberList latest =
                MemberDirectory.ofProgram(busy.program.host(), busy.file).committed();
        MemberDirectory.ofProgram(client.program.host(), client.file).learn(latest);

        stage.await("it has opened", () -> publisher.state() == Publisher.State.OPEN);
    }

    @Test
    void replayedListOfAnEarlierDayDoesNotOutrankTodaysClusterFile() {
        MemberList replayed = stage.venue.cluster.memberList().nextVersionIn(0);
        replaceEveryFounder();
        Client today = new Client(stage.venue);
        MemberDirectory.ofProgram(today.program.host(), today.file).learn(replayed);

        Publisher publisher = today.openPublisher();

        stage.await("it has opened", () -> publisher.state() == Publisher.State.OPEN);
    }

    @Test
    void replayFromOneNodeOutwaitsItsRestartThoughTheListLastReplayedLacksIt() {
        addStandby();
        long pastFirstList = stage.venue.chronicle.end();
        stage.await(
                "the stream is long",
                () -> stage.venue.chronicle.end()
                        > pastFirstList + 64L * stage.venue.plan.settings().segmentBytes());
        long longEnd = stage.venue.chronicle.end();
        Member source = addStandby();
        long end = stage.venue.chronicle.end();
        Subscriber.Options tied = new Subscriber.Options(Via.UDP, List.of(stage.venue.cluster.feedAddress(source.id)));
        Client today = new Client(stage.venue);
        Subscriber subscriber = today.subscribe(From.START, tied);
        today.polls.add(() -> {
            if (source.isRunning() && subscriber.position() > pastFirstList) {
                source.kill();
            }
        });
        stage.await("it has replayed the first list", () -> !source.isRunning());
        today.polls.removeLast();

        stage.world.runFor(8 * World.SECOND);
        assertThat(subscriber.position()).isLessThan(longEnd);
        source.start();

        stage.await("it goes on", () -> subscriber.position() > end);
    }

    private Member addStandby() {
        make(changes.addition());
        Member added = stage.venue.members.getLast();
        stage.await("the standby is in good standing", added::hasStanding);
        return added;
    }

    private void replaceEveryFounder() {
        for (Member founder : List.copyOf(stage.venue.members)) {
            make(MemberChange.promote(addStandby().id));
            founder.kill();
            make(MemberChange.remove(founder.id));
            stage.awaitService();
            stage.world.runFor(World.SECOND);
        }
    }

    private void make(MemberChange change) {
        MemberChanges.Request request = changes.ask(change);
        stage.await(change + " is committed", () -> !request.isAlive());
    }

    private static final class Client extends Actor implements Publisher.Listener {
        private final Key key;
        /** The venue updates its own file, as an operator would. */
        private final Cluster file;

        private final List<Runnable> polls = new ArrayList<>();

        Client(Venue venue) {
            super(venue, venue.fabric.addMachine(), "client");
            this.key = venue.nodeKey.issue(new Grant(CLIENT, Grant.Role.PUBLISH_SUBSCRIBE, CLIENT, CLIENT));
            this.file = venue.cluster;
            program.run(this);
        }

        Publisher openPublisher() {
            Connection connection = new Connection(program.host(), network(), file, key, Connection.Options.DEFAULTS);
            polls.add(connection::poll);
            return connection.twin(CLIENT, this);
        }

        Subscriber subscribe() {
            return subscribe(From.LIVE, Subscriber.Options.DEFAULTS);
        }

        Subscriber subscribe(From from, Subscriber.Options options) {
            Subscriber subscriber = new Subscriber(program.host(), network(), file, key, from, options);
            polls.add(() -> subscriber.poll(_ -> {}));
            return subscriber;
        }

        @Override
        public int doWork() {
            polls.forEach(Runnable::run);
            return 0;
        }

        @Override
        public long patienceNs() {
            return World.MS;
        }

        @Override
        public void onSequenced(long seq, long position, boolean duplicate) {}

        @Override
        public void onFailed(long seq, Failure failure) {}
    }
}
