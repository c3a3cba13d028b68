package io.kinetra.cli;

import java.util.concurrent.Callable;

/**
 * A picocli command that another jar adds as a service, so that this module need not depend on it.
 */
public interface ExtraCommand extends Callable<Integer> {}
