/**
 * The ingress controller, which decides whose requests the leader sequences next. {@link
 * io.kestrel.server.ingress.CommitWindow} says how much may be uncommitted, {@link io.kestrel.server.ingress.FairQueue}
 * shares that among keys and client IDs, and each session is told how much it should have unanswered. See
 * docs/internals/flow-control.md.
 */
package io.kestrel.server.ingress;
