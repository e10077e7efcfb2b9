/** Runs copies of a deterministic {@link io.kestrel.service.Service} in the user's process, over the public client. Start at {@link io.kestrel.service.ServiceRunner}. */
package io.kestrel.service;
