/** What the plugins for MongoDB, PostgreSQL and MariaDB share. */
@NullMarked
package io.isoproof.databases.common;

import org.jspecify.annotations.NullMarked;
