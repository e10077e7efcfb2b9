package io.kestrel.bench;

import java.util.stream.Collectors;

/** A result as one page with no scripts: the percentile curve, and latency and rate over time with the faults marked. */
record HtmlReport(Result result) {
    private static final int STEPS_PER_NINE = 40;

    private static final String PAGE = """
            <!doctype html>
            <html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
            <title>Kestrel bench</title>
            <style>
            body { font: 15px/1.5 system-ui, sans-serif; color: #1d2530; max-width: 960px; margin: 2em auto; padding: 0 1em }
            th { text-align: left; padding-right: 1.5em; font-weight: 600; white-space: nowrap; vertical-align: top }
            pre { white-space: pre-wrap; overflow-wrap: anywhere; font-size: 12px }
            .complaint { color: #b3261e; white-space: pre-wrap }
            svg { width: 100%%; height: auto; margin-top: 1.6em }
            </style>
            <h1>Kestrel bench: %s</h1>
            %s<table>%s</table>
            %s<details><summary>All figures</summary><pre>%s</pre></details>
            </html>
            """;

    String page() {
        String complaints = result.complaints().stream()
                .map(complaint -> "<p class='complaint'>" + escape(complaint) + "</p>")
                .collect(Collectors.joining());
        String rows = Summary.rows(result.json()).entrySet().stream()
                .map(row ->
                        "<tr><th>" + row.getKey() + "</th><td>" + row.getValue().replace(" us", " µs") + "</td></tr>")
                .collect(Collectors.joining());
        Figures.Timeline timeline = Figures.Timeline.of(result, 0, Integer.MAX_VALUE);
        String charts =
                Figures.percentiles(Figures.Curves.of(result, STEPS_PER_NINE)).svg()
                        + Figures.latency(timeline).svg()
                        + Figures.rate(timeline).svg();
        String figures = escape(result.json().toPrettyString());
        return PAGE.formatted(result.passed() ? "passed" : "failed", complaints, rows, charts, figures);
    }

    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
