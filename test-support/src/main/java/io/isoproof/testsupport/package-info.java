/** The conditions under which the tests of several modules run. */
package io.isoproof.testsupport;
