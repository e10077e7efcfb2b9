/**
 * Drives real processes open loop through the public client API, injects faults, and checks every answer.
 *
 * <p>{@link io.kestrel.bench.Bench} runs a {@link io.kestrel.bench.Plan}. Loaders offer each gateway's arrivals and keep
 * a ledger of the answers; readers keep an audit for each subscriber; the verdict compares the two. All times are on the
 * run's clock, which is negative during the warm-up.
 */
package io.kestrel.bench;
