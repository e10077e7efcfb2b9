/** What a running server reports about itself: Prometheus metrics, stage histograms, traces and the lines about slow commits. */
package io.kestrel.cli.metrics;
