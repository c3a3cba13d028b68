/**
 * The data loop's side of the actors on this node: it admits messages to mailboxes, schedules turns
 * on executors, and releases their outputs. It runs no application code itself.
 */
package io.kinetra.core.data.hosting;
