/** Shows the open bugs that known-issues.md lists. Each test asserts the promised behavior, and is expected to fail. */
@NullMarked
package dev.tidemark.systemtests.issues;

import org.jspecify.annotations.NullMarked;
