/** How the lists of clients and readers get from a server to an operator. */
package io.kestrel.cli.census;
