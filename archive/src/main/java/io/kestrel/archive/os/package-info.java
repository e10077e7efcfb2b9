/** A real data folder on Linux. */
package io.kestrel.archive.os;
