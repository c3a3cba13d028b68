/** The authenticated TCP endpoint through which operators reach a node. */
package io.kinetra.node.admin;
