/**
 * Drives real processes open loop through the public client API, injects faults, and checks every answer.
 *
 * <p>{@link io.kestrel.bench.Bench} runs a {@link io.kestrel.bench.Plan}. Loaders offer each gateway's arrivals and keep
 * a ledger of the answers; readers keep an audit for each subscriber; the verdict compares the two. All times are on the
 * run's clock, which is negative during the warm-up.
 *
 * <ul>
 *   <li>Load: {@code Traffic} says when messages are due; {@code Publishers} spreads gateways over loaders.
 *   <li>Checks: {@code Seating} spreads subscribers over threads and processes, and {@code Subscribers} runs them. Each has a {@code Seat}. Those
 *       that read topics or blocks are held against a {@code Reference}. {@code Gallery} runs subscribers alone, on another host.
 *   <li>Faults: {@code Saboteur} injects them, most into the processes of a {@code LocalCluster}.
 *   <li>Measures: {@code Tally} and {@code Latencies} from the clients' side, {@code Meters} from the nodes'.
 *   <li>Output: {@code Result} fills in the {@code Scorecard}; {@code RunCharts} draws it.
 * </ul>
 */
package io.kestrel.bench;
