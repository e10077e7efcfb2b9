package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.feeds.Feed;
import io.kestrel.feeds.FeedReader;
import io.kestrel.feeds.FeedSource;
import io.kestrel.log.From;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The readers behind a feed's SoupBinTCP sessions, polled only when the test says so. */
class FeedStartIT {
    private static final int CLIENT = 12;

    /** Each message's number, and each notice. */
    private static final class Told implements FeedReader.Handler {
        final List<String> all = new ArrayList<>();

        @Override
        public void onMessage(long number, boolean startsBatch, DirectBuffer buffer, int offset, int length) {
            all.add(Long.toString(number));
        }

        @Override
        public void onFellBehind(String why) {
            all.add(why.contains("stale") ? "stale" : "no source");
        }

        @Override
        public void onCaughtUp() {
            all.add("caught up");
        }
    }

    @Test
    void readerFromNowThatHasNeverBeenLevelIsToldBeforeAStaleMessageAndAReplayIsNot() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Gateway gateway = kestrel.gateway(CLIENT);
            FeedSource source = new FeedSource(cluster.cluster, cluster.key(), Via.UDP, new Feed(CLIENT, false), 100);
            // The feed is busy during this opening, so the next message has come before its place is looked for.
            CompletableFuture<FeedReader> opening = CompletableFuture.supplyAsync(source::openAtNext);
            do {
                publish(gateway);
            } while (!opening.isDone());
            long newest = gateway.lastSequenced();

            try (FeedReader fromNext = opening.join();
                    FeedReader fromNewest = source.openAtNewest();
                    FeedReader replay = source.openAt(newest);
                    Subscription witness = kestrel.subscribe(From.LIVE)) {
                publish(gateway);
                Run.until("it is stale", () -> witness.lag().toSeconds() >= 2);

                // On a loaded host any of them may first be told that it has no source, which stands for both notices.
                String old = Long.toString(newest);
                String late = Long.toString(newest + 1);
                assertThat(readThrough(fromNext, newest + 1, true).getFirst()).isIn("stale", "no source");
                List<String> told = readThrough(fromNewest, newest + 1, true);
                assertThat(told.subList(0, told.indexOf(old))).doesNotContain("stale");
                assertThat(told.subList(0, told.indexOf(late))).containsAnyOf("stale", "no source");
                told = readThrough(replay, newest + 1, false);
                assertThat(told.subList(0, told.indexOf(late))).contains(old).doesNotContain("stale");
            }
        }
    }

    @Test
    void startAtAQuietFeedsEndNeedsNoColdStore(@TempDir Path folder) throws IOException {
        Path cold = Files.createDirectory(folder.resolve("cold"));
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, Archives.SMALL_DISK)) {
            cluster.publish(CLIENT, "first\nsecond\n");
            Archives.publish(cluster, CLIENT + 1, 14);
            Run.until(
                    "only the store has the feed",
                    () -> cluster.ids().stream().noneMatch(id -> Files.exists(Tampering.segment(cluster.data(id), 0))));
            cluster.kill(cluster.ids());
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            Files.move(cold, folder.resolve("away"));

            FeedSource source = new FeedSource(cluster.cluster, cluster.key(), Via.UDP, new Feed(CLIENT, false), 100);
            try (FeedReader reader = source.openAtNext()) {
                cluster.publish(CLIENT, "third\n");

                assertThat(readThrough(reader, 3, false))
                        .filteredOn(told -> told.matches("\\d+"))
                        .containsExactly("3");
            }
        }
    }

    private static void publish(Gateway gateway) {
        assertThat(gateway.publish(new byte[1])).isInstanceOf(Outcome.Sequenced.class);
    }

    private static List<String> readThrough(FeedReader reader, long last, boolean awaitsLevel) {
        Told told = new Told();
        Run.until("it has read all", () -> {
            while (reader.poll(told) > 0) {}
            boolean isBehind = Math.max(told.all.lastIndexOf("stale"), told.all.lastIndexOf("no source"))
                    > told.all.lastIndexOf("caught up");
            return reader.nextNumber() > last && !(awaitsLevel && isBehind);
        });
        return told.all;
    }
}
