/** What threads on the messages' path use to share a value cheaply. */
package io.kestrel.log.concurrent;
