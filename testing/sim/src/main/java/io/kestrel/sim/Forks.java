package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.archive.Retention;
import io.kestrel.log.Counter;
import io.kestrel.log.Geometry;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.BareCluster.Site;
import io.kestrel.sim.BareCluster.Snapshot;
import io.kestrel.sim.check.TrueCopy;
import io.kestrel.sim.check.Vault;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A last act for some runs. Old copies of every folder go on by themselves, with elections, seals and orders of their
 * own. A majority then returns on that <i>fork</i>, beside <i>survivors</i> that have the true stream and may be
 * running, paused or restarted. No promise holds then but one: a survivor destroys none of its committed bytes. The act
 * has an installation of its own.
 */
final class Forks {
    private static final double SHARE_OF_RUNS = 0.1;
    private static final int MAX_SEGMENTS = 14;

    /** Time for every disk to have the commit position on record, and for every full segment to be sealed. */
    private static final long SETTLING_NS = 300 * MS;

    private enum Survival {
        RUNNING,
        PAUSED,
        RESTARTED,
        REBOOTED
    }

    private final World world;
    private final RandomStream random;
    private final BareCluster cluster;
    private final Geometry geometry;
    private final boolean excusesLoss883;
    private long orderedEnd;

    private Forks(World world, boolean excusesLoss883) {
        RandomStream random = world.stream("fork");
        Plan plan = Plan.random(random, random);
        // A survivor's own settings must let nothing expire, or the check could not tell who is to blame.
        while (plan.retention() != Plan.Retention.KEEP_ALL && plan.retention() != Plan.Retention.GO_COLD) {
            plan = Plan.random(random, random);
        }
        world.note("a fork is made of %s", plan);
        this.world = world;
        this.random = random;
        this.excusesLoss883 = excusesLoss883;
        this.cluster = new BareCluster(world, plan);
        this.geometry = plan.settings().geometry();
    }

    /** Ends the venue, if this run is one of those. */
    static void playInSomeRuns(Venue venue) {
        if (venue.world.stream("has a fork").chance(SHARE_OF_RUNS)) {
            venue.end();
            play(venue.world);
        }
    }

    static void play(World world) {
        new Forks(world, true).play();
    }

    /** Also requires what a survivor has left to the cold tier, which a fork's order deletes (loss-883). */
    static void playStrictly(World world) {
        new Forks(world, false).play();
    }

    private void play() {
        cluster.start();
        goOn(2);
        Snapshot common = cluster.snapshot();

        // Equal counts of elections give the two streams the same epochs, so that only their bytes differ.
        int elections = random.nextInt(3);
        goOnFrom(common, random.chance(0.7) ? elections : random.nextInt(3), 2 * MAX_SEGMENTS);
        if (random.chance(0.4)) {
            orderExpiry();
        }
        Snapshot fork = cluster.snapshot();
        goOnFrom(common, elections, MAX_SEGMENTS);
        meet(fork);
    }

    private void goOnFrom(Snapshot common, int firstElections, int maxSegments) {
        cluster.rollBackTo(common);
        cluster.start();
        cluster.holdElections(firstElections);
        goOn(maxSegments);
    }

    private void goOn(int maxSegments) {
        cluster.publish(random.nextLong(1, geometry.bytesOf(maxSegments)));
        cluster.holdElections(random.oneOf(List.of(0, 0, 1, 2, 5)));
        world.runFor(SETTLING_NS);
    }

    private void orderExpiry() {
        long limit = Retention.expirableEnd(geometry, cluster.leader().state().commit());
        if (limit > 0) {
            world.mark(Mark.FORK_GIVEN_AN_ORDER);
            orderedEnd = geometry.segmentStart(random.nextLong(geometry.segmentBytes(), limit + 1));
            cluster.expireBefore(orderedEnd);
            world.runFor(SETTLING_NS);
        }
    }

    private void meet(Snapshot fork) {
        List<Site> sites = new ArrayList<>(cluster.sites);
        Collections.shuffle(sites, random);
        Site leader = cluster.leader();
        if (random.chance(0.3)) {
            Collections.swap(sites, 0, sites.indexOf(leader));
        }
        List<Site> survivors = sites.subList(0, random.nextInt(sites.size() / 2) + 1);
        List<Site> others = sites.subList(survivors.size(), sites.size());
        world.note("%s return on the fork, beside %s", others, survivors);
        world.mark(Mark.FORK_MET);

        others.forEach(site -> site.rebootOn(fork.folders().get(site.id)));
        // A survivor's disk is all that the check rests on, so the stores may be the fork's too.
        if (random.chance(0.5)) {
            cluster.rollStoresBackTo(fork);
        }
        List<TrueCopy> copies = survivors.stream().map(this::survive).toList();
        Vault vault = new Vault(cluster.buckets, geometry.segmentBytes());
        if (excusesLoss883) {
            cluster.buckets.forEach(bucket ->
                    bucket.beforeEachDeletion(() -> copies.forEach(copy -> copy.forgetHandedOver(vault, orderedEnd))));
        }
        cluster.fabric.setWeather(random.chance(0.7) ? Weather.CALM : Weather.random(random, 0.05));
        others.forEach(site -> site.start(random.chance(0.7) ? StartMode.TRUST_DISK : StartMode.NORMAL));
        world.runFor(random.spread(2 * SECOND, 6 * SECOND));

        for (int i = 0; i < survivors.size(); i++) {
            copies.get(i).requireKept(vault, survivors.get(i));
            if (survivors.get(i).count(Counter.RESETS) > 0) {
                world.mark(Mark.FORK_MADE_A_SURVIVOR_SET_ITS_LOG_ASIDE);
            } else if (survivors.get(i).count(Counter.FORGED_SEGMENTS) > 0) {
                throw new Violation("%s has met a fork, and takes its own bytes for forged", survivors.get(i));
            }
        }
    }

    /** Decides what befalls a survivor, and returns what it must keep. */
    private TrueCopy survive(Site site) {
        Folder folder = site.drive.folder();
        long oldest = site.state().oldest();
        long commit = Math.min(site.state().commit(), site.state().durable());
        TrueCopy copy = new TrueCopy(folder, geometry.segmentBytes(), oldest, commit);
        Survival survival = random.oneOf(List.of(Survival.values()));
        world.note("%s has %d to %d, and is %s", site, oldest, commit, survival);

        // A start cuts the log at damage in what it loads, which is a fault of its own, so rot keeps to the older
        // segments.
        long rotEnd = Retention.expirableEnd(geometry, commit);
        if (rotEnd > oldest && random.chance(0.5)) {
            long first = random.nextLong(oldest, rotEnd);
            long end = Math.min(rotEnd, first + random.nextInt(1, 4) * (long) geometry.strideBytes());
            for (long at = first; at < end; at += geometry.strideBytes()) {
                world.note("%s has rot at %d", site, at);
                world.mark(Mark.FORK_MET_ROT);
                copy.rot(at, random.nextInt(Byte.SIZE));
            }
        }

        long awayNs = random.spread(10 * MS, SECOND);
        switch (survival) {
            case RUNNING -> {}
            case PAUSED -> {
                site.host.pause();
                world.after(awayNs, () -> site.host.wake(true));
            }
            case RESTARTED, REBOOTED -> {
                site.kill();
                if (survival == Survival.REBOOTED) {
                    site.host.losePower();
                }
                loseInSomeRuns(folder, ".imprints");
                loseInSomeRuns(folder, ".hashes");
                world.after(awayNs, () -> site.start(StartMode.NORMAL));
            }
        }
        return copy;
    }

    private void loseInSomeRuns(Folder folder, String suffix) {
        if (random.chance(0.25)) {
            world.note("its files *%s are lost", suffix);
            folder.names().stream().filter(name -> name.endsWith(suffix)).forEach(folder::lose);
        }
    }
}
