package io.kestrel.transport;

/**
 * Trouble to inject into everything that a process sends. Shares are from 0 to 1. It makes loopback behave as a bad network, with no
 * privileges. All of it is off by default, as it only harms a real cluster. Turn it on in a test or a bench. See journal/switches.md.
 *
 * @param isolationSwitch the file through which a test can cut a process off; empty if there is none
 * @param foundingVersion the version at which a new cluster starts, as if an earlier release had founded it
 */
public record Impairment(
        double loss,
        double duplication,
        double reordering,
        long delayNs,
        long jitterNs,
        String isolationSwitch,
        int foundingVersion) {
    public static final Impairment NONE = new Impairment(0, 0, 0, 0, 0);

    public Impairment(double loss, double duplication, double reordering, long delayNs, long jitterNs) {
        this(loss, duplication, reordering, delayNs, jitterNs, "", VersionRange.CURRENT.newest());
    }

    /** No trouble, but for a cluster that has yet to be raised from that version. */
    public static Impairment foundingAt(int version) {
        return new Impairment(0, 0, 0, 0, 0, "", version);
    }

    /** Whether datagrams need to be handled one by one. */
    public boolean touchesDatagrams() {
        return loss > 0 || duplication > 0 || reordering > 0 || delayNs > 0 || jitterNs > 0;
    }
}
