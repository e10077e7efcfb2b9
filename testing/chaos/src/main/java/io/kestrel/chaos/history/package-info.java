/** The record of a run: a folder with one file of tab-separated events for each thread or process that took part. */
package io.kestrel.chaos.history;
