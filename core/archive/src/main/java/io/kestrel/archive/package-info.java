/** The log on disk: segments, the writer that makes them durable, recovery, seeking, retention and seals. */
package io.kestrel.archive;
