/** The plugin for a MariaDB server or a Galera cluster. */
@NullMarked
package io.isoproof.databases.mariadb;

import org.jspecify.annotations.NullMarked;
