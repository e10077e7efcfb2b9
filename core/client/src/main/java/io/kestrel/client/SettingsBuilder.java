package io.kestrel.client;

import io.kestrel.transport.Impairment;
import java.util.Map;

/**
 * Makes {@link Settings} that differ from others in a few values, so that a new setting changes no caller.
 *
 * <pre>{@code
 * Settings jumbo = Settings.defaults(32).toBuilder().mtu(9000).build();
 * }</pre>
 */
public final class SettingsBuilder {
    private int segmentBytes;
    private int terms;
    private int mtu;
    private long electionTimeoutNs;
    private int lanes;
    private long spinNs;
    private int sessionWindowBytes;
    private int maxSessions;
    private long retentionNs;
    private long diskBudgetBytes;
    private boolean expireBySize;
    private int spareSegments;
    private long replayBytesPerSecond;
    private long scrubBytesPerSecond;
    private Settings.Cold cold;
    private String sharedMemory;
    private String publishRelay;
    private Impairment impairment;
    private long behindAfterNs;
    private long gatewayTimeoutNs;
    private long multicast;
    private boolean catchUpPriority;
    private Map<Long, Long> keyBytesPerSecond;

    SettingsBuilder(Settings from) {
        segmentBytes = from.segmentBytes();
        terms = from.terms();
        mtu = from.mtu();
        electionTimeoutNs = from.electionTimeoutNs();
        lanes = from.lanes();
        spinNs = from.spinNs();
        sessionWindowBytes = from.sessionWindowBytes();
        maxSessions = from.maxSessions();
        retentionNs = from.retentionNs();
        diskBudgetBytes = from.diskBudgetBytes();
        expireBySize = from.expireBySize();
        spareSegments = from.spareSegments();
        replayBytesPerSecond = from.replayBytesPerSecond();
        scrubBytesPerSecond = from.scrubBytesPerSecond();
        cold = from.cold();
        sharedMemory = from.sharedMemory();
        publishRelay = from.publishRelay();
        impairment = from.impairment();
        behindAfterNs = from.behindAfterNs();
        gatewayTimeoutNs = from.gatewayTimeoutNs();
        multicast = from.multicast();
        catchUpPriority = from.catchUpPriority();
        keyBytesPerSecond = from.keyBytesPerSecond();
    }

    public SettingsBuilder segmentBytes(int value) {
        segmentBytes = value;
        return this;
    }

    public SettingsBuilder terms(int value) {
        terms = value;
        return this;
    }

    public SettingsBuilder mtu(int value) {
        mtu = value;
        return this;
    }

    public SettingsBuilder electionTimeoutNs(long value) {
        electionTimeoutNs = value;
        return this;
    }

    public SettingsBuilder lanes(int value) {
        lanes = value;
        return this;
    }

    public SettingsBuilder spinNs(long value) {
        spinNs = value;
        return this;
    }

    public SettingsBuilder sessionWindowBytes(int value) {
        sessionWindowBytes = value;
        return this;
    }

    public SettingsBuilder maxSessions(int value) {
        maxSessions = value;
        return this;
    }

    public SettingsBuilder retentionNs(long value) {
        retentionNs = value;
        return this;
    }

    public SettingsBuilder diskBudgetBytes(long value) {
        diskBudgetBytes = value;
        return this;
    }

    public SettingsBuilder expireBySize(boolean value) {
        expireBySize = value;
        return this;
    }

    public SettingsBuilder spareSegments(int value) {
        spareSegments = value;
        return this;
    }

    public SettingsBuilder replayBytesPerSecond(long value) {
        replayBytesPerSecond = value;
        return this;
    }

    public SettingsBuilder scrubBytesPerSecond(long value) {
        scrubBytesPerSecond = value;
        return this;
    }

    public SettingsBuilder cold(Settings.Cold value) {
        cold = value;
        return this;
    }

    public SettingsBuilder publishRelay(String value) {
        publishRelay = value;
        return this;
    }

    public SettingsBuilder sharedMemory(String value) {
        sharedMemory = value;
        return this;
    }

    public SettingsBuilder impairment(Impairment value) {
        impairment = value;
        return this;
    }

    public SettingsBuilder multicast(long value) {
        multicast = value;
        return this;
    }

    public SettingsBuilder gatewayTimeoutNs(long value) {
        gatewayTimeoutNs = value;
        return this;
    }

    public SettingsBuilder behindAfterNs(long value) {
        behindAfterNs = value;
        return this;
    }

    public SettingsBuilder catchUpPriority(boolean value) {
        catchUpPriority = value;
        return this;
    }

    public SettingsBuilder keyBytesPerSecond(Map<Long, Long> value) {
        keyBytesPerSecond = value;
        return this;
    }

    public Settings build() {
        return new Settings(
                segmentBytes,
                terms,
                mtu,
                electionTimeoutNs,
                lanes,
                spinNs,
                sessionWindowBytes,
                maxSessions,
                retentionNs,
                diskBudgetBytes,
                expireBySize,
                spareSegments,
                replayBytesPerSecond,
                scrubBytesPerSecond,
                cold,
                sharedMemory,
                publishRelay,
                impairment,
                behindAfterNs,
                gatewayTimeoutNs,
                multicast,
                catchUpPriority,
                keyBytesPerSecond);
    }
}
