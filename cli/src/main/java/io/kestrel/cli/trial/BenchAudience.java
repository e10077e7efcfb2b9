package io.kestrel.cli.trial;

import static io.kestrel.cli.trial.BenchCommand.require;

import io.kestrel.bench.Plan;
import io.kestrel.client.Via;
import java.util.Objects;
import picocli.CommandLine.Option;

/** The mixin for who reads the stream in {@code bench}, and how. */
final class BenchAudience {
    private static final int BLOCK_READERS_PER_GROUP = 64;

    @Option(
            names = "--subscribers",
            paramLabel = "N",
            defaultValue = "4",
            description = "Each checks all that it gets. Default: ${DEFAULT-VALUE}.")
    int subscribers;

    @Option(
            names = "--whole-stream",
            paramLabel = "W",
            description = "How many of them read everything. Default: all; none with --topics-each.")
    Integer wholeStream;

    @Option(
            names = "--topics-each",
            paramLabel = "K",
            description = "The others read K of the --topics each, drawn by popularity.")
    int topicsEach;

    @Option(
            names = "--blocks",
            description =
                    "Those that read everything keep a CRC32C of each block, and are not called for each message.")
    boolean blocks;

    @Option(
            names = "--subscriber-groups",
            paramLabel = "G",
            description =
                    "Put them in G groups, each with one thread and one copy of the stream. Default: each reads for itself; with --blocks, a group for every 64.")
    Integer groups;

    @Option(
            names = "--subscriber-processes",
            paramLabel = "P",
            description = "Spread the groups, or else the subscribers, over P processes. Default: bench's own.")
    int processes;

    @Option(
            names = "--subscriber-cores",
            paramLabel = "N",
            description =
                    "Give those processes N cores that nothing else uses, as if they had a host. Default: all share all.")
    int cores;

    @Option(
            names = "--witnesses",
            paramLabel = "N",
            description = "N more subscribers read every message, each in a process of its own.")
    int witnesses;

    @Option(
            names = "--via",
            paramLabel = "shm|udp|auto",
            description = "How they read. Default: shm, unless a fault drops their datagrams.")
    Via via;

    @Option(
            names = "--subscriber-sources",
            paramLabel = "WHICH",
            defaultValue = "any",
            description =
                    "any (the default); all on one leader, follower or relay; or leaves, spread over the relays that feed no other.")
    Plan.Sources sources;

    Plan.Audience plan(Via usual) {
        require(subscribers >= 0 && topicsEach >= 0, "Give --subscribers and --topics-each 0 or more.");
        int usualGroups = blocks ? Math.max(processes, Math.ceilDiv(subscribers, BLOCK_READERS_PER_GROUP)) : 0;
        return new Plan.Audience(
                subscribers,
                Objects.requireNonNullElse(via, usual),
                sources,
                new Plan.Interests(
                        Objects.requireNonNullElse(wholeStream, topicsEach > 0 ? 0 : subscribers), topicsEach, blocks),
                new Plan.Housing(Objects.requireNonNullElse(groups, usualGroups), processes, cores, witnesses));
    }
}
