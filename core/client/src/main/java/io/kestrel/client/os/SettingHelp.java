package io.kestrel.client.os;

import io.kestrel.client.Settings;
import java.util.List;
import java.util.Map;

/**
 * What an operator needs to know about one setting of the cluster file. docs/settings.md is generated from this.
 *
 * @param limits the values that the parser accepts; empty if the meaning describes them
 * @param meaning Markdown, whose links are relative to docs/
 */
public record SettingHelp(String name, String defaultValue, String limits, String meaning) {
    /** Every setting, in the order of the cluster file, with the defaults of a host that has that many cores. */
    public static List<SettingHelp> all(int cores) {
        Map<String, String> limits = SettingsTable.limits();
        return SettingsTable.describe(Settings.defaults(cores)).entrySet().stream()
                .map(setting -> new SettingHelp(
                        setting.getKey(),
                        setting.getValue(),
                        limits.getOrDefault(setting.getKey(), ""),
                        meaningOf(setting.getKey())))
                .toList();
    }

    private static String meaningOf(String name) {
        return switch (name) {
            case "segment" ->
                "The size of each file of the log, and of each term buffer in memory. It is fixed for the life of the cluster.";
            case "terms" ->
                "How many segments of the newest stream a node or relay keeps in memory. Together they may take up to 1GiB. Readers that are further behind are served from the archive.";
            case "mtu" ->
                "The largest IP packet to send, in bytes. Where two ends differ, the lesser counts. With auto it is 1500, but the log and the stream go in packets of up to 9000 where those are found to pass.";
            case "election_timeout" ->
                "The longest that a leader may be silent before the others replace it. If this is 30ms or less, a leader that has been steady for some seconds gets only 10 to 15ms. A leader whose process dies is replaced at once.";
            case "lanes" ->
                "How many of a node's threads take in publishers' datagrams. As many send the stream, up to four; at the peak, allow one for every two relays that a node may have to feed.";
            case "spin" ->
                "How long a thread that has just moved messages spins before it sleeps, unless another thread of the node is starved of a core. A longer time costs processor time and lowers the latency after a lull.";
            case "session_window" ->
                "How many bytes of one connection may be on their way to a node, or waiting there.";
            case "max_sessions" ->
                "How many publishers' connections, and how many subscribers, one node or relay admits. A process whose heap cannot hold them refuses to start, and names the heap that it needs.";
            case "key_rates" ->
                "[Caps](runbook.md#cap-a-key) on the payload bytes a second that the leader takes from single keys, by ID: `\"0123456789abcdef=10MB, fedcba9876543210=500KB\"`.";
            case "behind_after" ->
                "How long a live subscriber's next message may wait before the subscriber is told that it has fallen behind. Each subscriber goes by its own cluster file.";
            case "gateway_timeout" ->
                "How long the leader must hear nothing from a gateway before the stream reports it as silent. Gateways learn it from the nodes.";
            case "retention" ->
                "A segment is deleted once all of it is older than this. A shorter value [takes effect after a wait](recovery.md#retention).";
            case "disk_budget" ->
                "How much of its disk a node's segments may fill. It must hold six segments, and two more than `spare_segments`.";
            case "expire_by_size" ->
                "Whether the oldest segment is deleted when the budget is reached, however young it is. It is for a bench, a test or [a last resort](runbook.md#a-full-disk), and has no effect with a cold tier.";
            case "spare_segments" -> "How many empty segments a node writes ahead of the log.";
            case "replay_per_second" ->
                "The most that a node reads from its archive for all subscribers and relays, and again for peers. Readers at the same position share a read.";
            case "catch_up_priority" ->
                "Who gives way when a disk or link cannot carry both the stream and a voter's catch-up at twice its rate: the publishers, or with `false` the catch-up. A catch-up that a majority waits for always goes first.";
            case "scrub_per_second" ->
                "How fast a node re-reads its segments and term buffers to find damage, if its disk has nothing more urgent to do; 0 turns that off. The first round after a start goes at 128 MiB a second or more, and a restart keeps the place.";
            case "cold_store" ->
                "Where full segments are kept: an existing folder that every node sees, `s3://BUCKET/PREFIX`, or [a list](recovery.md#the-cold-tier) of up to four of those. Each store keeps every segment. Reads start with the first, so put the nearest there.";
            case "cold_endpoint" ->
                "The URL of an S3-compatible service other than Amazon's. Give one for every bucket, or a list as long as `cold_store`, with `\"\"` where none is needed.";
            case "cold_profile" ->
                "The AWS profile that has a bucket's credentials and region, for buckets that differ in either. Give one name, or a list like `cold_endpoint`.";
            case "cold_streams" ->
                "The most segments that a node uploads or reads back at once, each with a buffer of a segment's size, and the most strides that it fetches at once.";
            case "cold_scrub_per_second" ->
                "How fast the nodes together read each cold store to find damage. With 0, they only compare listings.";
            case "multicast" ->
                "A multicast address and port, such as 239.192.0.1:7500, through which a follower sends its relays one copy of the stream. The nodes use eight addresses from that one upward.";
            case "shared_memory" ->
                "The folder under which a host keeps its shared memory: an absolute path on a tmpfs.";
            case "publish_relay" ->
                "For gateways only: the HOST:PORT of a relay on their own host, through which they [publish](deployment.md#publish-through-a-relay) while it runs. Each host's copy of the file names its own relay.";
            case "loss" -> "The share of datagrams that each process drops instead of sending, such as `\"1%\"`.";
            case "duplication" -> "The share of datagrams that each process sends twice.";
            case "reordering" -> "The share of datagrams that each process holds back, so that later ones pass them.";
            case "delay" -> "How long each process holds every datagram before it sends it.";
            case "jitter" -> "The most that is added at random to `delay`.";
            case "founding_version" -> "The version at which a new cluster starts, for a test of an upgrade.";
            case "isolation_switch" -> "The file through which a test can cut a process off from the network.";
            default -> throw new IllegalStateException("Add the meaning of the setting " + name + " to SettingHelp.");
        };
    }
}
