package io.kestrel.client;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The {@link Settings} that nodes compare with each other. Each has a tag below 64 that names it on the wire and is never
 * used again. Two nodes compare only the settings that both know, so a release may add or drop one.
 */
public enum Setting {
    SEGMENT(0, Settings::segmentBytes),
    TERMS(1, Settings::terms),
    MTU(2, Settings::usualMtu),
    ELECTION_TIMEOUT(3, Settings::electionTimeoutNs),
    LANES(4, Settings::lanes),
    SPIN(5, Settings::spinNs),
    SESSION_WINDOW(6, Settings::sessionWindowBytes),
    MAX_SESSIONS(7, Settings::maxSessions),
    KEY_RATES(8, settings -> new TreeMap<>(settings.keyBytesPerSecond())),
    BEHIND_AFTER(9, Settings::behindAfterNs),
    GATEWAY_TIMEOUT(30, Settings::gatewayTimeoutNs),
    MULTICAST(43, Settings::multicast),
    RETENTION(10, Settings::retentionNs),
    DISK_BUDGET(11, Settings::diskBudgetBytes),
    EXPIRE_BY_SIZE(12, Settings::expireBySize),
    SPARE_SEGMENTS(13, Settings::spareSegments),
    REPLAY_PER_SECOND(14, Settings::replayBytesPerSecond),
    CATCH_UP_PRIORITY(15, Settings::catchUpPriority),
    SCRUB_PER_SECOND(16, Settings::scrubBytesPerSecond),
    COLD_STORE(17, settings -> settings.cold().store()),
    COLD_ENDPOINT(18, settings -> settings.cold().endpoint()),
    COLD_STREAMS(19, settings -> settings.cold().streams()),
    SHARED_MEMORY(20, Settings::sharedMemory),
    COLD_PROFILE(
            23,
            settings -> settings.cold().stores().stream()
                    .map(Settings.ColdStore::profile)
                    .toList()),
    COLD_SCRUB_PER_SECOND(24, settings -> settings.cold().scrubBytesPerSecond());

    private final int tag;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<Settings, Object> value;

    Setting(int tag, Function<Settings, Object> value) {
        this.tag = tag;
        this.value = value;
    }

    public int tag() {
        return tag;
    }

    /** Equal for equal values, on any host. */
    public int digest(Settings settings) {
        return value.apply(settings).toString().hashCode();
    }

    /** As in the cluster file. */
    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static String names(List<Setting> settings) {
        return settings.stream().map(Setting::key).collect(Collectors.joining(", "));
    }

    /** From one bit for each tag. Unknown tags are skipped. */
    public static List<Setting> fromBits(long bits) {
        return Arrays.stream(values())
                .filter(setting -> (bits & 1L << setting.tag) != 0)
                .toList();
    }
}
