/**
 * A SoupBinTCP 3.0 server, for clients in any language; docs/internals/soupbintcp.md is the contract. Each session is an ordinary
 * client of the cluster under its user's own key, so the cluster, and not this package, decides what it may do.
 */
package io.kestrel.soupbintcp;
