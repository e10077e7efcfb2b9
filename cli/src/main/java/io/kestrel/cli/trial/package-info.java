/** The verbs that run a throw-away cluster: for development, demonstration, benchmarks and fault tests. */
package io.kestrel.cli.trial;
