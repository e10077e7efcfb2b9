/** Publishers, subscribers and a watcher that write down all that they send and get back, and judge none of it. */
package io.kestrel.chaos.clients;
