package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.AbstractHistogram;

/** What a run prints: its figures, and what went wrong. A figure that it could not take is null. */
public final class Scorecard {
    private final ObjectNode json = JsonNodeFactory.instance.objectNode();
    private final List<String> complaints = new ArrayList<>();

    Scorecard() {}

    /** Whether every message was acknowledged, every subscriber got all of them, and nothing else went wrong. */
    public boolean passed() {
        return complaints.isEmpty();
    }

    public List<String> complaints() {
        return List.copyOf(complaints);
    }

    public ObjectNode json() {
        return json;
    }

    /** For people. */
    public String summary() {
        return Summary.text(json);
    }

    void complain(String complaint) {
        complaints.add(complaint);
    }

    /** Adds the complaints that any run can have, and lists them all in the JSON. */
    void conclude(Rig rig, long unacknowledged, int completeSubscribers) {
        rig.violations().first().forEach(violation -> complain("violation: " + violation));
        rig.mishaps().first().forEach(this::complain);
        if (unacknowledged > 0) {
            complain(unacknowledged + " messages were not acknowledged");
        }
        int incomplete = rig.plan().audience().everyone() - completeSubscribers;
        if (incomplete > 0) {
            complain(incomplete + " subscribers did not get the whole stream");
        }
        complaints.forEach(json.putArray("complaints")::add);
    }

    /** Null for NaN. */
    static BigDecimal rounded(double value, int decimals) {
        return Double.isNaN(value) ? null : BigDecimal.valueOf(value).setScale(decimals, RoundingMode.HALF_UP);
    }

    /** Null if nothing was recorded. */
    static BigDecimal microseconds(AbstractHistogram histogram, double percentile) {
        return histogram.getTotalCount() == 0 ? null : rounded(histogram.getValueAtPercentile(percentile) / 1e3, 1);
    }
}
