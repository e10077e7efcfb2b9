package io.kestrel.checks;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Cluster;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.stream.Stream;

/** The common start and steps of tests in which a cluster has a standby. Its clients and its relay know only the founders' cluster file. */
abstract class StandbyScenario {
    static final StartMode TAKE_OVER = StartMode.ACCEPT_LOSS.withVoters(List.of(3, 4, 5));

    Disaster cluster;
    Writer writer;

    /** The first is the standby. The others are empty hosts that only {@link #secondFile} names. */
    List<Site> secondSite;

    Cluster secondFile;

    Site leader() {
        return cluster.sites.stream()
                .filter(site -> site.is(Role.LEADER))
                .findAny()
                .orElseThrow();
    }

    /** With those nodes under {@code added}. */
    static Cluster listing(Cluster file, List<Site> added) {
        MemberList listed = file.memberList();
        for (Site site : added) {
            listed = listed.withListed(site.id, Address.toString(site.host.address(7000)));
        }
        return file.with(listed, Address::parse);
    }

    List<Site> newHosts(Integer... ids) {
        return Stream.of(ids)
                .map(id -> cluster.new Site(id, cluster.fabric.addMachine()))
                .toList();
    }

    void begin(boolean hasColdTier) {
        beginWithoutStandby(hasColdTier);
        addStandby(secondSite.getFirst());
    }

    void beginWithoutStandby(boolean hasColdTier) {
        cluster = new Disaster(1, 3, hasColdTier);
        secondSite = newHosts(3, 4, 5);
        secondFile = listing(cluster.cluster, secondSite);
        writer = cluster.writer(1).publish(50);
    }

    void addStandby(Site standby) {
        make(MemberChange.add(secondFile.endpoint(standby.id)));
        standby.start(secondFile, StartMode.NORMAL);
        long last = writer.publish(50).acknowledged.lastKey();
        cluster.await(
                "the standby is level",
                () -> standby.is(Role.STANDBY) && standby.state().commit() > last);
        cluster.world.runFor(World.SECOND);
    }

    /** What a client that starts with that file knows a second later. */
    Cluster membersToldTo(Cluster file) {
        Program tool = cluster.outside.start("status");
        Network network = tool.host().networks().get();
        StatusClient client = new StatusClient(tool.host(), network, file, cluster.key(Grant.Role.ADMIN, 0));
        Rig.run(tool, network, client::poll);
        cluster.world.runFor(World.SECOND);
        tool.kill();
        return client.cluster();
    }

    void make(MemberChange change) {
        make(change, cluster.cluster);
    }

    void make(MemberChange change, Cluster file) {
        Program tool = cluster.outside.start("member");
        MemberChangeClient client = new MemberChangeClient(
                tool.host(), tool.host().networks().get(), file, cluster.key(Grant.Role.ADMIN, 0), change);
        cluster.await(change + " is committed", () -> client.poll() >= 0 && client.isDone());
        tool.kill();
    }
}
