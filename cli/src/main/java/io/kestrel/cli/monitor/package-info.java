/** The verbs that show a running cluster and change nothing. */
package io.kestrel.cli.monitor;
