/**
 * Enforces foreign keys without locks. A check is an ordinary read of the statement, so the commit path validates it like any other.
 *
 * <p>{@link dev.tidemark.commit.reference.ReferenceRules} lists the foreign keys that a plan can affect, and is immutable. One
 * evaluation of the plan passes its row changes to a {@link dev.tidemark.commit.reference.ReferenceEnforcer}, which derives the
 * cascades and then checks the net result. The checks do not trust the cascades: a child that a cascade misses fails the statement.
 * Both keep what they have read, and after a conflict evaluate only the keys that have changed. Each object is for one thread at a time.
 */
@NullMarked
package dev.tidemark.commit.reference;

import org.jspecify.annotations.NullMarked;
