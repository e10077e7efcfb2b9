/** A <i>feed</i> is one client ID's messages, numbered by its own sequence numbers. SoupBinTCP and MoldUDP64 both serve what is read here. */
package io.kestrel.feeds;
