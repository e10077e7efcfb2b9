package io.kestrel.client.os;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.log.ClusterVersion;
import io.kestrel.transport.Address;
import io.kestrel.transport.Impairment;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** The names, units and limits of the {@code [settings]} table. */
final class SettingsTable {
    private static final long KIB = 1L << 10;
    private static final long MIB = 1L << 20;
    private static final long GIB = 1L << 30;
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long MINUTE_NS = 60_000 * MILLISECOND_NS;
    private static final String UNLIMITED = "unlimited";
    private static final String AUTO = "auto";

    private final Map<String, String> values;

    /** By name, the limits that parsing has applied, in words. */
    private final Map<String, String> limits = new TreeMap<>();

    private SettingsTable(Map<String, String> values) {
        this.values = values;
    }

    /** Every setting by name, as it would be written. */
    static Map<String, String> describe(Settings settings) {
        long budgetBytes = settings.diskBudgetBytes();
        Impairment impairment = settings.impairment();
        Map<String, String> all = new LinkedHashMap<>();
        all.put("segment", Quantities.formatBytes(settings.segmentBytes()));
        all.put("terms", String.valueOf(settings.terms()));
        all.put("mtu", settings.mtu() == Settings.AUTO_MTU ? AUTO : String.valueOf(settings.mtu()));
        all.put("election_timeout", Quantities.formatDuration(settings.electionTimeoutNs()));
        all.put("lanes", String.valueOf(settings.lanes()));
        all.put("spin", Quantities.formatDuration(settings.spinNs()));
        all.put("session_window", Quantities.formatBytes(settings.sessionWindowBytes()));
        all.put("max_sessions", String.valueOf(settings.maxSessions()));
        all.put(
                "key_rates",
                settings.keyBytesPerSecond().entrySet().stream()
                        .map(cap ->
                                HexFormat.of().toHexDigits(cap.getKey()) + "=" + Quantities.formatBytes(cap.getValue()))
                        .collect(Collectors.joining(", ")));
        all.put("behind_after", Quantities.formatDuration(settings.behindAfterNs()));
        all.put("gateway_timeout", Quantities.formatDuration(settings.gatewayTimeoutNs()));
        all.put("retention", Quantities.formatDuration(settings.retentionNs()));
        all.put("disk_budget", budgetBytes == Long.MAX_VALUE ? UNLIMITED : Quantities.formatBytes(budgetBytes));
        all.put("expire_by_size", String.valueOf(settings.expireBySize()));
        all.put("spare_segments", String.valueOf(settings.spareSegments()));
        all.put("replay_per_second", Quantities.formatBytes(settings.replayBytesPerSecond()));
        all.put("catch_up_priority", String.valueOf(settings.catchUpPriority()));
        all.put("scrub_per_second", Quantities.formatBytes(settings.scrubBytesPerSecond()));
        ColdStoreList.describe(settings.cold().stores(), all);
        all.put("cold_streams", String.valueOf(settings.cold().streams()));
        all.put("cold_scrub_per_second", Quantities.formatBytes(settings.cold().scrubBytesPerSecond()));
        all.put("multicast", settings.multicast() == 0 ? "" : Address.toString(settings.multicast()));
        all.put("shared_memory", settings.sharedMemory());
        all.put("publish_relay", settings.publishRelay());
        all.put("loss", String.valueOf(impairment.loss()));
        all.put("duplication", String.valueOf(impairment.duplication()));
        all.put("reordering", String.valueOf(impairment.reordering()));
        all.put("delay", Quantities.formatDuration(impairment.delayNs()));
        all.put("jitter", Quantities.formatDuration(impairment.jitterNs()));
        all.put("isolation_switch", impairment.isolationSwitch());
        all.put("founding_version", String.valueOf(impairment.foundingVersion()));
        return all;
    }

    /** The limits of every setting that is a number or a flag, by name. They are noted while the defaults are parsed. */
    static Map<String, String> limits() {
        SettingsTable table = new SettingsTable(describe(Settings.defaults(1)));
        Settings _ = table.settings();
        return table.limits;
    }

    static Settings parse(Map<String, String> given, Settings defaults) {
        Map<String, String> values = describe(defaults);
        for (String name : given.keySet()) {
            require(
                    values.containsKey(name),
                    "'" + name + "' is not a setting; use one of " + String.join(", ", values.keySet()) + ".");
        }
        values.putAll(given);
        Settings settings = new SettingsTable(values).settings();
        require(
                (long) settings.terms() * settings.segmentBytes() <= GIB,
                "terms times segment is more than 1GiB; lower one of them.");
        // Nothing can expire until the log has reached its sixth segment, as a node always keeps four full ones.
        int leastSegments = Math.max(
                settings.spareSegments() + 2,
                settings.expireBySize() && !settings.cold().exists() ? 0 : 6);
        require(
                settings.diskBudgetBytes() / settings.segmentBytes() >= leastSegments,
                "disk_budget must hold " + leastSegments + " segments; raise it, or lower segment or spare_segments.");
        require(settings.sharedMemory().startsWith("/"), "shared_memory must be an absolute path, such as /dev/shm.");
        return settings;
    }

    private Settings settings() {
        return new Settings(
                powerOfTwo("segment", size("segment", MIB, 256 * MIB)),
                powerOfTwo("terms", count("terms", 4, 1024)),
                mtu(),
                duration("election_timeout", 5 * MILLISECOND_NS, MINUTE_NS),
                count("lanes", 1, Cluster.MAX_LANES),
                duration("spin", 0, 1440 * MINUTE_NS),
                powerOfTwo("session_window", size("session_window", 256 * KIB, 256 * MIB)),
                count("max_sessions", 1, 1 << 20),
                retentionNs(),
                values.get("disk_budget").equals(UNLIMITED) ? Long.MAX_VALUE : size("disk_budget", 0, Long.MAX_VALUE),
                flag("expire_by_size"),
                count("spare_segments", 1, 1 << 16),
                size("replay_per_second", MIB, 1024 * GIB),
                size("scrub_per_second", 0, 1024 * GIB),
                new Settings.Cold(
                        ColdStoreList.parse(values),
                        count("cold_streams", 1, 16),
                        size("cold_scrub_per_second", 0, 1024 * GIB)),
                values.get("shared_memory"),
                read(
                        "publish_relay",
                        text -> text.isEmpty() ? text : Endpoint.parse(text).toString()),
                new Impairment(
                        read("loss", Quantities::share),
                        read("duplication", Quantities::share),
                        read("reordering", Quantities::share),
                        duration("delay", 0, MINUTE_NS),
                        duration("jitter", 0, MINUTE_NS),
                        values.get("isolation_switch"),
                        count("founding_version", ClusterVersion.FIRST, ClusterVersion.NEWEST)),
                duration("behind_after", 100 * MILLISECOND_NS, 5 * MINUTE_NS),
                duration("gateway_timeout", 300 * MILLISECOND_NS, 60 * MINUTE_NS),
                multicast(),
                flag("catch_up_priority"),
                read("key_rates", SettingsTable::keyRates));
    }

    private static Map<Long, Long> keyRates(String text) {
        Map<Long, Long> rates = new TreeMap<>();
        for (String item : text.isBlank() ? new String[0] : text.split(",", -1)) {
            String[] parts = item.strip().split("\\s*=\\s*", -1);
            require(
                    parts.length == 2 && parts[0].matches("\\p{XDigit}{16}") && Quantities.bytes(parts[1]) > 0,
                    "'" + item.strip()
                            + "' is not a key's ID and its bytes a second; write it as 0123456789abcdef=10MB.");
            rates.put(HexFormat.fromHexDigitsToLong(parts[0]), Quantities.bytes(parts[1]));
        }
        return Collections.unmodifiableMap(rates);
    }

    private long size(String name, long min, long max) {
        return within(name, read(name, Quantities::bytes), min, max, Quantities::formatBytes);
    }

    private long duration(String name, long minNs, long maxNs) {
        return within(name, read(name, Quantities::durationNs), minNs, maxNs, Quantities::formatDuration);
    }

    /** Only the range for an organisation's own use is allowed. The last number leaves room for a group for each node. */
    private long multicast() {
        String text = values.get("multicast");
        if (text.isEmpty()) {
            return 0;
        }
        String complaint = complaint(
                "multicast",
                "an address in 239.0.0.0/8 that ends in at most 248, and a port, such as 239.192.0.1:7500");
        require(text.matches("239(\\.\\d{1,3}){3}:\\d{1,5}"), complaint);
        int[] parts = Arrays.stream(text.split("[.:]", -1))
                .mapToInt(Integer::parseInt)
                .toArray();
        require(
                parts[1] <= 255 && parts[2] <= 255 && parts[3] <= 248 && parts[4] >= 1 && parts[4] <= 0xFFFF,
                complaint);
        return Address.of(parts[0] << 24 | parts[1] << 16 | parts[2] << 8 | parts[3], parts[4]);
    }

    private int mtu() {
        limits.put("mtu", "576 to 65000, or auto");
        return values.get("mtu").equals(AUTO) ? Settings.AUTO_MTU : count("mtu", 576, 65_000);
    }

    private long retentionNs() {
        long retentionNs = read("retention", Quantities::longDurationNs);
        return within("retention", retentionNs, MILLISECOND_NS, Long.MAX_VALUE, Quantities::formatDuration);
    }

    private int count(String name, int min, int max) {
        String text = values.get(name);
        return (int) within(name, text.matches("\\d{1,18}") ? Long.parseLong(text) : -1, min, max, Long::toString);
    }

    private boolean flag(String name) {
        limits.put(name, "true or false");
        require(values.get(name).matches("true|false"), complaint(name, "true or false"));
        return values.get(name).equals("true");
    }

    private int powerOfTwo(String name, long value) {
        limits.merge(name, ", a power of two", String::concat);
        require(Long.bitCount(value) == 1, complaint(name, "a power of two"));
        return (int) value;
    }

    private long within(String name, long value, long min, long max, LongFunction<String> format) {
        String range = format.apply(min) + (max == Long.MAX_VALUE ? " upward" : " to " + format.apply(max));
        limits.put(name, range);
        if (value < min || value > max) {
            throw new KestrelException(complaint(name, "a value from " + range));
        }
        return value;
    }

    private <T> T read(String name, Function<String, T> parser) {
        try {
            return parser.apply(values.get(name));
        } catch (KestrelException e) {
            throw new KestrelException(name + " = " + e.getMessage(), e);
        }
    }

    private String complaint(String name, String remedy) {
        return name + " cannot be " + values.get(name) + "; set it to " + remedy + ".";
    }

    static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new KestrelException(complaint);
        }
    }
}
