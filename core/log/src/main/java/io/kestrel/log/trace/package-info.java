/**
 * Measures where a sample of messages spends its time inside a node. The threads that carry messages only write timestamps into a
 * {@link io.kestrel.log.trace.StageTrace}; a background thread collects them. See journal/stage-timing.md.
 */
package io.kestrel.log.trace;
