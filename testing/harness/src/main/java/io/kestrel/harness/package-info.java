/** A throw-away cluster of real processes on this host, for the bench, chaos and the tests. */
package io.kestrel.harness;
