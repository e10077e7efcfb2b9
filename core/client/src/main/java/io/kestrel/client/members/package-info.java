/** What a program knows of the members, which change while it runs. */
package io.kestrel.client.members;
