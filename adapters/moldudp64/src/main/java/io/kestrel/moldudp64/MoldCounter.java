package io.kestrel.moldudp64;

/** What a {@link MoldServer} counts. */
public enum MoldCounter {
    PACKETS_SENT("MoldUDP64 packets with new messages."),
    PACKETS_REWOUND("MoldUDP64 packets sent again to the whole line."),
    REPLIES("MoldUDP64 requests answered by unicast."),
    REMINDERS("MoldUDP64 heartbeats sent to a receiver that fell silent after an answer."),
    REQUESTS_SUPPRESSED(
            "MoldUDP64 requests for a packet that had just been resent three times, or that a needless reminder drew."),
    REQUESTS_REFUSED("MoldUDP64 requests from an unlisted address, or for what this session cannot supply.");

    public final String help;

    MoldCounter(String help) {
        this.help = help;
    }
}
