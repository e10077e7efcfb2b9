/** A gateway's side of a service: each output once and in order, early from a copy beside it or from the log. Start at {@link io.kestrel.outputs.OutputReader}. */
package io.kestrel.outputs;
