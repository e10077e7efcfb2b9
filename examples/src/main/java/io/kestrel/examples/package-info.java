/** Small programs that use the client. */
package io.kestrel.examples;
