package io.kestrel.client;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The {@link Settings} that nodes compare with each other. The order is part of the wire format, and there are at most 32. */
public enum Setting {
    SEGMENT(Settings::segmentBytes),
    TERMS(Settings::terms),
    MTU(Settings::mtu),
    ELECTION_TIMEOUT(Settings::electionTimeoutNs),
    LANES(Settings::lanes),
    SPIN(Settings::spinNs),
    SESSION_WINDOW(Settings::sessionWindowBytes),
    MAX_SESSIONS(Settings::maxSessions),
    KEY_RATES(settings -> new TreeMap<>(settings.keyBytesPerSecond())),
    BEHIND_AFTER(Settings::behindAfterNs),
    RETENTION(Settings::retentionNs),
    DISK_BUDGET(Settings::diskBudgetBytes),
    EXPIRE_BY_SIZE(Settings::expireBySize),
    SPARE_SEGMENTS(Settings::spareSegments),
    REPLAY_PER_SECOND(Settings::replayBytesPerSecond),
    CATCH_UP_PRIORITY(Settings::catchUpPriority),
    SCRUB_PER_SECOND(Settings::scrubBytesPerSecond),
    COLD_STORE(settings -> settings.cold().store()),
    COLD_ENDPOINT(settings -> settings.cold().endpoint()),
    COLD_STREAMS(settings -> settings.cold().streams()),
    SHARED_MEMORY(Settings::sharedMemory);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<Settings, Object> value;

    Setting(Function<Settings, Object> value) {
        this.value = value;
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

    /** From one bit for each, the lowest for the first. */
    public static List<Setting> fromBits(int bits) {
        return Arrays.stream(values())
                .filter(setting -> (bits & 1 << setting.ordinal()) != 0)
                .toList();
    }
}
