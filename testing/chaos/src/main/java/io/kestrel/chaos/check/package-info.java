/** Holds a record against the promises in docs/promises.md. It reads nothing but the record. */
package io.kestrel.chaos.check;
