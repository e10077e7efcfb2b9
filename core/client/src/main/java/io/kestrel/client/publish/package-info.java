/** A connection's half of the ingress controller: how the leader's credit is shared among its publishers. */
package io.kestrel.client.publish;
