package io.kinetra.core.data.routing;

import io.kinetra.api.Refusal;

/** The one-way messages to one kind that this process has dropped for {@code reason}. */
public record DeadLetterCount(String kindName, Refusal reason, long count) {}
