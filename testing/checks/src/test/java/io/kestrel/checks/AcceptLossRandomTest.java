package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random load and faults, then a random fate for each disk, then {@code --accept-loss} on random nodes, with a crash in the
 * middle; twice over. {@code -Dloss.seeds} and {@code -Dloss.firstSeed} run others. Besides {@link Disaster}'s own, the rules are:
 *
 * <ol>
 *   <li>Every acknowledged message that a present disk or the store still has is in the stream afterwards.
 *   <li>If only a minority was harmed, the flag starts no history.
 *   <li>The cluster serves again. Only after a crash in the middle may that take another step of the operator's.
 * </ol>
 */
class AcceptLossRandomTest extends LossScenario {
    private enum Fate {
        RUNS_ON,
        KILLED,
        REBOOTED,
        OLD_COPY,
        WIPED,
        ABSENT
    }

    /** A folder, and the position up to which its node had said that it was synced. It may hold a little more. */
    private record Backup(Folder folder, long durable) {}

    private final TreeMap<Long, String> acknowledged = new TreeMap<>();
    private final Map<Site, Backup> backups = new HashMap<>();
    private World world;

    static LongStream seeds() {
        long first = Long.getLong("loss.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("loss.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingThatSurvivedIsGivenUp(long seed) {
        cluster = new Disaster(seed, seed % 3 == 0 ? 5 : 3, seed % 4 != 0);
        world = cluster.world;
        for (int round = 1; round <= 2; round++) {
            History before = history();
            List<Writer> writers = List.of(
                    cluster.writer(10 * round).publish(5),
                    cluster.writer(10 * round + 1).publish(5));
            loadAndShake(writers);

            boolean isNeedless = world.chance(0.25);
            Map<Site, Fate> fates = isNeedless ? harmAMinority() : harmAMajority(before);
            world.note("fates: %s", cluster.sites.stream().map(fates::get).toList());
            List<Backup> left = strike(fates);
            writers.forEach(one -> one.program.kill());
            writers.forEach(one -> acknowledged.putAll(one.acknowledged));
            long storedEnd = closeTheStoreAtItsFirstHole(isNeedless);
            acknowledged.entrySet().removeIf(message -> {
                long offset = before.offsetOf(message.getKey());
                return !isNeedless
                        && offset >= storedEnd
                        && left.stream()
                                .noneMatch(disk -> message.getKey() < disk.durable
                                        && holds(disk.folder, offset, message.getValue()));
            });

            // A flag is spent if it meets a leader that has yet to miss its majority.
            world.runFor(SECOND / 2);
            acceptTheLoss(fates, before);

            if (isNeedless) {
                assertThat(history()).as("a needless history").isEqualTo(before);
            }
            requireAllThatSurvived(10 * round + 2);
        }
    }

    private void loadAndShake(List<Writer> writers) {
        cluster.sites.forEach(this::backUp);
        Site down = null;
        Site[] cut = null;
        for (int step = world.random().nextInt(5, 150); step > 0; step--) {
            writers.forEach(
                    one -> one.send(world.random().nextInt(8), world.random().nextInt(3) * 200));
            Site site = world.oneOf(cluster.sites);
            switch (world.random().nextInt(30)) {
                case 0, 1 -> backUp(site);
                case 2, 3 -> {
                    if (down != null) {
                        down.start();
                    }
                    down = down == null ? site : null;
                    if (down != null) {
                        down.kill();
                    }
                }
                case 4, 5, 6 -> {
                    mend(cut);
                    cut = new Site[] {site, world.oneOf(cluster.sites)};
                    if (cut[0] != cut[1]) {
                        cluster.fabric.cut(cut[0].host, cut[1].host);
                    }
                }
                default -> {}
            }
            world.runFor(world.spread(MS, 40 * MS));
        }
        mend(cut);
    }

    private void mend(Site[] cut) {
        if (cut != null && cut[0] != cut[1]) {
            cluster.fabric.mend(cut[0].host, cut[1].host);
        }
    }

    private void backUp(Site site) {
        backups.put(site, new Backup(site.backUp(), site.state().durable()));
    }

    private Map<Site, Fate> harmAMinority() {
        Map<Site, Fate> fates = new HashMap<>();
        boolean oneIsAbsent = world.chance(0.4);
        for (Site site : shuffled()) {
            List<Fate> sound = oneIsAbsent
                    ? List.of(Fate.RUNS_ON, Fate.KILLED)
                    : List.of(Fate.RUNS_ON, Fate.KILLED, Fate.REBOOTED);
            Fate harm = oneIsAbsent ? Fate.ABSENT : world.oneOf(List.of(Fate.WIPED, Fate.OLD_COPY, Fate.REBOOTED));
            fates.put(site, fates.size() < cluster.sites.size() / 2 ? harm : world.oneOf(sound));
        }
        return fates;
    }

    /** In a way that shows: old copies on a majority cannot be told from a power cut, unless the store is ahead of them all. */
    private Map<Site, Fate> harmAMajority(History history) {
        Map<Site, Fate> fates = new HashMap<>();
        int size = cluster.sites.size();
        if (backups.values().stream()
                        .allMatch(backup -> history.offsetOf(backup.durable) + 4 * SEGMENT_BYTES < storedEnd())
                && world.chance(0.5)) {
            cluster.sites.forEach(site -> fates.put(site, world.chance(0.8) ? Fate.OLD_COPY : Fate.WIPED));
            return fates;
        }
        int absent = world.chance(0.4) ? world.random().nextInt(1, size / 2 + 1) : 0;
        List<Fate> harmed = absent > 0 ? List.of(Fate.WIPED, Fate.OLD_COPY, Fate.REBOOTED) : List.of(Fate.WIPED);
        List<Fate> any = List.of(
                Fate.RUNS_ON, Fate.KILLED, Fate.REBOOTED, Fate.OLD_COPY, absent > 0 ? Fate.OLD_COPY : Fate.WIPED);
        for (Site site : shuffled()) {
            fates.put(site, fates.size() < absent ? Fate.ABSENT : world.oneOf(fates.size() <= size / 2 ? harmed : any));
        }
        return fates;
    }

    /** Returns what is left on the disks that are present. */
    private List<Backup> strike(Map<Site, Fate> fates) {
        List<Backup> left = new ArrayList<>();
        for (Site site : cluster.sites) {
            Backup now = new Backup(site.backUp(), site.state().durable());
            switch (fates.get(site)) {
                case RUNS_ON -> {}
                case KILLED, ABSENT -> site.kill();
                case REBOOTED -> {
                    site.host.losePower();
                    site.drive.folder().losePower();
                }
                case OLD_COPY -> {
                    now = backups.get(site);
                    site.comeBackWith(now.folder);
                }
                case WIPED -> site.wipe();
            }
            if (fates.get(site) != Fate.WIPED && fates.get(site) != Fate.ABSENT) {
                left.add(now);
            }
        }
        return left;
    }

    /** Uploads finish out of order. What the flag does about a hole is for {@link AcceptLossKeepsTest}. */
    private long closeTheStoreAtItsFirstHole(boolean isNeedless) {
        long end = storedEnd();
        if (!isNeedless) {
            cluster.bucket.objects().keySet().removeIf(name -> Index.isName(name) && Index.segmentOf(name) > end);
        }
        return end;
    }

    private long storedEnd() {
        Set<Long> stored = new HashSet<>();
        cluster.bucket.objects().keySet().stream()
                .filter(Index::isName)
                .forEach(name -> stored.add(Index.segmentOf(name)));
        long end = 0;
        while (stored.contains(end)) {
            end += SEGMENT_BYTES;
        }
        return end;
    }

    private static boolean holds(Folder folder, long offset, String text) {
        byte[] file = folder.syncedBytes(Segments.name(offset / SEGMENT_BYTES * SEGMENT_BYTES));
        int at = (int) (offset % SEGMENT_BYTES) + Frame.HEADER_BYTES;
        return file != null && new String(file, at, text.length(), StandardCharsets.US_ASCII).equals(text);
    }

    private void acceptTheLoss(Map<Site, Fate> fates, History before) {
        List<Site> present = shuffled().stream()
                .filter(site -> fates.get(site) != Fate.ABSENT)
                .toList();
        List<Site> flagged = present.subList(0, world.chance(0.8) ? 1 : 2);
        StartMode flag = StartMode.acceptLossIn(before.id());
        // A node with the flag comes first, or old copies would elect a leader, whom the store would stop.
        for (Site site : present) {
            if (flagged.contains(site)) {
                site.start(cluster.cluster, flag);
            } else if (!site.runs()) {
                site.start();
            }
            world.runFor(world.spread(MS, 500 * MS));
        }
        if (world.chance(0.5)) {
            Site victim = world.oneOf(present);
            victim.drive.crashAfter(world.random().nextInt(1, 200), victim::kill);
            world.runUntil(() -> !victim.runs() || cluster.hasLeader(), 11 * SECOND);
            victim.drive.crashAfter(0, null);
            world.runFor(MS);
            assertThat(victim.lastWords).isNull();
            victim.start(cluster.cluster, flagged.contains(victim) ? flag : StartMode.NORMAL);
            finishAfterACrash(victim);
        }
        assertThat(world.runUntil(cluster::hasLeader, 40 * SECOND))
                .as(describe())
                .isTrue();
        cluster.awaitHealthy();
        for (Site site : cluster.sites) {
            if (fates.get(site) == Fate.ABSENT) {
                if (!history().equals(before)) {
                    site.wipe();
                }
                site.start();
            }
        }
        cluster.awaitHealthy();
    }

    /** A founder that is restarted in the middle may miss its invitation or its standing. The operator then does as told. */
    private void finishAfterACrash(Site victim) {
        if (!world.runUntil(cluster::hasLeader, 15 * SECOND)) {
            victim.start(cluster.cluster, StartMode.acceptLossIn(victim.state().history()));
            assertThat(world.runUntil(cluster::hasLeader, 40 * SECOND))
                    .as(describe())
                    .isTrue();
        }
        world.runFor(SECOND);
        if (victim.lastWords != null) {
            assertThat(victim.lastWords).contains("has gone on without this disk");
            victim.wipe();
            victim.start();
        }
    }

    private void requireAllThatSurvived(int client) {
        // The relay may have yet to hear of the new history.
        world.runFor(SECOND);
        Writer later = cluster.writer(client).publish(60);
        assertThat(later.failures).as(describe()).isEmpty();
        Reader reader = cluster.reader(From.START).awaitOrError(later.acknowledged.lastKey());
        reader.program.kill();
        assertThat(reader.error).isNull();
        Set<String> delivered = new HashSet<>(reader.delivered.values());
        assertThat(acknowledged.entrySet())
                .filteredOn(message -> !delivered.contains(message.getValue()))
                .as("given up, though they survived" + describe())
                .isEmpty();
        assertThat(cluster.sites).as(describe()).allMatch(Site::runs);
        acknowledged.clear();
        acknowledged.putAll(reader.delivered);
        world.runFor(SECOND / 2);
    }

    private History history() {
        Site leader = leader();
        Program reader = leader.host.start("reader");
        History history = leader.smallFiles(reader)
                .open(HardStateFile.TYPE)
                .read()
                .state()
                .history();
        reader.kill();
        return history;
    }

    private List<Site> shuffled() {
        List<Site> order = new ArrayList<>(cluster.sites);
        Collections.shuffle(order, world.random());
        return order;
    }
}
