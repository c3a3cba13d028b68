/** Reads YAML files so that every error names the file, line, key and accepted values. */
package io.kinetra.config;
