/** The verbs {@code pub} and {@code sub}. */
package io.kestrel.cli.messages;
