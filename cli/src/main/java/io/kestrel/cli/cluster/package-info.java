/** How a verb reaches a cluster: the cluster file, the operator's records beside it, the cold stores and the running nodes. */
package io.kestrel.cli.cluster;
