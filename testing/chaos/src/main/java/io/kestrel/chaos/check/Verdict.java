package io.kestrel.chaos.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a check found, and how much it had to look at. */
public final class Verdict {
    /** One fault tends to break a rule many thousands of times. */
    private static final int EXAMPLES_PER_RULE = 3;

    /** @param promise its number in docs/promises.md */
    public record Violation(int promise, String rule, String evidence) {
        @Override
        public String toString() {
            return "promise " + promise + ", " + rule + ": " + evidence;
        }
    }

    private final List<Violation> violations = new ArrayList<>();
    private final Map<String, Integer> timesBroken = new HashMap<>();
    private final Map<String, Long> counts = new TreeMap<>();

    public List<Violation> violations() {
        return List.copyOf(violations);
    }

    /** Sums, except for the names that start with "longest". */
    public Map<String, Long> counts() {
        return Collections.unmodifiableMap(counts);
    }

    public void count(String name, long amount) {
        counts.merge(name, amount, name.startsWith("longest") ? Math::max : Long::sum);
    }

    void require(boolean holds, int promise, String rule, Object... evidence) {
        if (!holds && timesBroken.merge(rule, 1, Integer::sum) <= EXAMPLES_PER_RULE) {
            violations.add(new Violation(promise, rule, Arrays.toString(evidence)));
        }
    }
}
