package io.kestrel.transport;

/**
 * Trouble to inject into everything that a process sends. Shares are from 0 to 1. It makes loopback behave as a bad network, with no
 * privileges. All of it is off by default, as it only harms a real cluster. Turn it on in a test or a bench. See journal/switches.md.
 *
 * @param isolationSwitch the file through which a test can cut a process off; empty if there is none
 */
public record Impairment(
        double loss, double duplication, double reordering, long delayNs, long jitterNs, String isolationSwitch) {
    public static final Impairment NONE = new Impairment(0, 0, 0, 0, 0);

    public Impairment(double loss, double duplication, double reordering, long delayNs, long jitterNs) {
        this(loss, duplication, reordering, delayNs, jitterNs, "");
    }

    /** Whether datagrams need to be handled one by one. */
    public boolean touchesDatagrams() {
        return loss > 0 || duplication > 0 || reordering > 0 || delayNs > 0 || jitterNs > 0;
    }
}
