/**
 * For the tests of programs that use Kestrel, under any test framework. {@link io.kestrel.testkit.ServiceTester} drives a service with no cluster, and
 * {@link io.kestrel.testkit.TestCluster} starts a real one.
 */
package io.kestrel.testkit;
