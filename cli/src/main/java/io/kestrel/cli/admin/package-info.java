/** The verbs that create a cluster, or change its members, leader or keys. */
package io.kestrel.cli.admin;
