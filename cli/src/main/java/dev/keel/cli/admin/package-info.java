/** The operator's commands, for the cluster, its topics and its groups. */
@NullMarked
package dev.keel.cli.admin;

import org.jspecify.annotations.NullMarked;
