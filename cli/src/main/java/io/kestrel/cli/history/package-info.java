/** The verbs that check or manage the stored history and its cold stores. */
package io.kestrel.cli.history;
