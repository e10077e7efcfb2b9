package io.kestrel.cli.history;

import io.kestrel.cli.process.ProgressLine;
import io.kestrel.server.audit.Audit;

/** Shows on a progress line how far a walk through the stream has come. Any thread may report. */
record AuditProgress(ProgressLine line, String label) implements Audit.Progress {
    @Override
    public void at(long start, long position, long end) {
        synchronized (line) {
            if (line.isDue()) {
                line.draw(
                        end < 0 ? -1 : (double) (position - start) / (end - start),
                        position - start,
                        label + " " + position);
            }
        }
    }
}
