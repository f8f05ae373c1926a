/**
 * Plans the statements that change the catalog, as pure functions from one catalog version to the next.
 *
 * <p>A change that must fill or check rows commits together with a write, so it is serializable with all other writes. A write can only
 * go to a table that an earlier version already has, so such a change first adds a <em>pending</em> table that no statement can name.
 */
@NullMarked
package dev.tidemark.sql.ddl;

import org.jspecify.annotations.NullMarked;
