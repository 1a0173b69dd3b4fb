/**
 * An agent's logic. It does no I/O, starts no thread and reads no clock, except through its host.
 */
@NullMarked
package io.isoproof.agent.service;

import org.jspecify.annotations.NullMarked;
