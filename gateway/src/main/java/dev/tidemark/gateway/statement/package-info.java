/**
 * What a session passes to the cluster and gets back: statements, their results, and the report of a commit. Nothing here calls the cluster.
 *
 * <p>A statement and its result belong to the thread of their session.
 *
 * <ul>
 * <li>A statement holds a planner instead of a plan, because DDL can change the catalog before it commits.
 * <li>The receiver of a result closes its rows.
 * <li>Any error except 40003 means that its transaction has written nothing, so an error after a commit is converted to that one.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.statement;

import org.jspecify.annotations.NullMarked;
