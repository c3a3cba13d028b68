/** Wire encoding: bounded readers and writers, actor keys and the formats of application values. */
package io.kinetra.core.codec;
