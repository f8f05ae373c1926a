/**
 * The contents of log entries. A replica applies the records of its partition's section first and the control records
 * afterwards, each in order. An entry ends with the transaction that changes the catalog or commits a stage, so those
 * control records take effect at the entry's last timestamp, together with any row changes that have that timestamp.
 *
 * <p>Any thread may encode or decode. A view of encoded bytes belongs to one thread. These encodings are stored formats: change them only
 * as docs/compatibility.md describes. No record of a section holds an SQL expression, so every release derives the same rows from it.
 */
@NullMarked
package dev.tidemark.commit.format;

import org.jspecify.annotations.NullMarked;
