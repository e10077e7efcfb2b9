/** Checks copies of the archive against their checksums, their seals, each other and a head kept earlier. */
package io.kestrel.server.audit;
