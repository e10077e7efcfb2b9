package io.kestrel.chaos;

import io.kestrel.chaos.check.Checker;
import io.kestrel.chaos.check.Verdict;
import io.kestrel.chaos.clients.Venue;
import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Settings;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.NodeState;
import io.kestrel.harness.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One new cluster, with settings and a series of faults that its seed chooses. */
final class Round {
    static final String RECORD = "record";

    private static final int MULTICAST_RELAYS = 3;
    private static final int EPISODES_PER_MULTICAST_CUT = 3;

    private final Chaos.Plan plan;
    private final long seed;
    private final SplittableRandom random;
    private final Consumer<String> progress;
    private final Map<String, Long> tallies = new TreeMap<>();
    private int episodes;

    Round(Chaos.Plan plan, long seed, Consumer<String> progress) {
        this.plan = plan;
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.progress = progress;
    }

    /** Leaves the record, the logs and the nodes' data in the folder. */
    Verdict run(Path folder, long seconds) throws IOException {
        Path record = Files.createDirectories(folder.resolve(RECORD));
        Map<String, String> settings = settings();
        try (Rig rig = new Rig(folder, plan.nodes(), plan.multicast() ? MULTICAST_RELAYS : 1, settings)) {
            rig.found();
            Venue venue = new Venue(rig.cluster, rig.key, KeyFile.read(folder.resolve(KeyFile.NODE)), record);
            Trial trial = new Trial(venue, 0, plan.perSecond(), random.nextLong(), progress);
            // The copies draw their own random numbers, so that they do not change which node faults a seed gives.
            ServiceCopies copies = new ServiceCopies(rig, trial, ~seed);
            try (trial;
                    copies) {
                trial.note("settings " + settings);
                play(rig, trial, copies, seconds);
            }
            tallies.putAll(copies.counts());
            tallies.put("publishers' moves onto the relay", venue.movesOntoRelay.get());
            tallies.put("publishers' moves off the relay", venue.movesOffRelay.get());
            Chaos.tallyRarePaths(trial.watch, tallies::put);
        }
        Verdict verdict = Checker.check(record);
        tallies.forEach(verdict::count);
        return verdict;
    }

    /** Segments are small, so that readers and followers soon need the archive. */
    private Map<String, String> settings() {
        Map<String, String> settings = new TreeMap<>();
        settings.put("spin", "0ms");
        settings.put("segment", random.nextInt(4) == 0 ? "2MiB" : "1MiB");
        settings.put("lanes", random.nextBoolean() ? "1" : "2");
        if (random.nextInt(3) == 0) {
            settings.putAll(Map.of("loss", "0.01", "duplication", "0.01", "reordering", "0.02"));
        }
        if (random.nextInt(3) == 0) {
            settings.putAll(Map.of("disk_budget", "128MiB", "expire_by_size", "true"));
        }
        if (plan.multicast()) {
            settings.put("multicast", "239.192.0.1:7500");
        }
        return settings;
    }

    private void play(Rig rig, Trial trial, ServiceCopies copies, long seconds) throws IOException {
        try {
            trial.demandService("at the start");
            trial.demandHealth("at the start");
            copies.demandOutputs("at the start");
            List<Fault> deck = new ArrayList<>();
            long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
            while (System.nanoTime() < endNs && rig.casualties().isEmpty()) {
                if (deck.isEmpty()) {
                    deck.addAll(plan.faults());
                    Collections.shuffle(deck, random);
                }
                playEpisode(rig, trial, copies, deck.removeLast());
            }
            long end = trial.finish(copies::finish);
            rig.kill(rig.everyNode());
            recordDisks(rig, trial, end);
        } catch (Trial.Stuck _) {
            trial.note("stuck");
        }
        for (Program program : rig.casualties()) {
            trial.write(new Event.Breach(System.nanoTime(), 6, "a process stopped by itself; see " + program.log()));
        }
    }

    private void playEpisode(Rig rig, Trial trial, ServiceCopies copies, Fault fault) {
        Consumer<String> tally = name -> tallies.merge(name, 1L, Long::sum);
        Scene scene = new Scene(rig, trial, random.split(), trial.leader(), tally);
        trial.note(fault + ", while node " + scene.leader().node() + " leads epoch "
                + scene.leader().epoch());
        tally.accept("faults: " + fault);
        if (plan.multicast() && ++episodes % EPISODES_PER_MULTICAST_CUT == 0) {
            trial.note("  and the network stops carrying multicast");
            tally.accept("faults: multicast cut");
            rig.cutMulticast();
        }
        copies.strikeDuring(() -> fault.script.accept(scene));
        rig.restore();
        trial.demandService("after " + fault);
        trial.demandHealth("after " + fault);
        copies.demandOutputs("after " + fault);
    }

    /** The final replays have read all of these from disk, so any harm to them has been met. */
    private static void recordDisks(Rig rig, Trial trial, long end) throws IOException {
        Settings settings = rig.cluster.settings();
        long segmentBytes = settings.segmentBytes();
        long oldest = trial.watch.latest().nodes().stream()
                .flatMap(Optional::stream)
                .mapToLong(NodeState::oldest)
                .max()
                .orElse(0);
        for (long at = oldest; at + (settings.terms() + 1) * segmentBytes <= end; at += segmentBytes) {
            for (int node : rig.everyNode()) {
                Path file = Damage.segment(rig.data(node), at);
                if (Files.exists(file) || !settings.expireBySize()) {
                    long digest = Files.exists(file) ? Diary.digest(Files.readAllBytes(file)) : 0;
                    trial.write(new Event.Stored(System.nanoTime(), node, at, digest));
                }
            }
        }
    }
}
