package io.kestrel.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Collectors;

/** A result as one page with no scripts: its complaints, summary, charts and JSON. */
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
        Scorecard scorecard = result.scorecard();
        String complaints = scorecard.complaints().stream()
                .map(complaint -> "<p class='complaint'>" + escape(complaint) + "</p>")
                .collect(Collectors.joining());
        String rows = Summary.rows(scorecard.json()).entrySet().stream()
                .map(row ->
                        "<tr><th>" + row.getKey() + "</th><td>" + row.getValue().replace(" us", " µs") + "</td></tr>")
                .collect(Collectors.joining());
        RunCharts.Timeline timeline = RunCharts.Timeline.of(result, 0, Integer.MAX_VALUE);
        JsonNode stages = scorecard.json().path("stages_us");
        String charts = RunCharts.percentiles(RunCharts.Curves.of(result, STEPS_PER_NINE))
                        .svg()
                + (stages.isEmpty() ? "" : RunCharts.stages(stages).svg())
                + RunCharts.latency(timeline).svg()
                + RunCharts.rate(timeline).svg();
        String figures = escape(scorecard.json().toPrettyString());
        return PAGE.formatted(scorecard.passed() ? "passed" : "failed", complaints, rows, charts, figures);
    }

    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
