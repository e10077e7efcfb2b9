/** The log on disk: segments, the writer that makes them durable, recovery, seeking and retention. */
package io.kestrel.archive;
