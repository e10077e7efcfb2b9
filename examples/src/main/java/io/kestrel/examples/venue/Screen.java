package io.kestrel.examples.venue;

import java.io.Console;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** On a terminal, the market redrawn in place under the story so far. Elsewhere, a picture after each event. */
final class Screen {
    private static final String UP_AND_ERASE = "\u001b[%dF\u001b[J";

    private final PrintStream out;
    private final Market market;
    private final LongSupplier orders;
    private final boolean redraws;
    private int drawnLines;

    Screen(PrintStream out, Market market, LongSupplier orders) {
        this.out = out;
        this.market = market;
        this.orders = orders;
        this.redraws = Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .isPresent();
    }

    synchronized void tell(String event) {
        draw(event + "\n");
    }

    synchronized void refresh() {
        if (redraws) {
            draw("");
        }
    }

    private void draw(String above) {
        List<String> lines = new ArrayList<>();
        if (market.results() > 0) {
            lines.add("");
            lines.addAll(market.picture());
            lines.add("  " + orders.getAsLong() + " orders, " + market.summary());
            lines.add("");
        }
        StringBuilder text = new StringBuilder(redraws && drawnLines > 0 ? UP_AND_ERASE.formatted(drawnLines) : "");
        text.append(above);
        lines.forEach(line -> text.append(line).append('\n'));
        out.print(text);
        out.flush();
        drawnLines = lines.size();
    }
}
