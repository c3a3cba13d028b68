/** What every command shares. */
package io.kinetra.cli.support;
