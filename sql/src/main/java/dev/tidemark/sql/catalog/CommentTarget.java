package dev.tidemark.sql.catalog;

/**
 * The subject of a comment.
 *
 * @param ownerId the id of the table, view, sequence or type that is, or has, the subject
 * @param position that of a column, and otherwise 0
 * @param name that of an index or a constraint, and otherwise empty
 */
public record CommentTarget(int ownerId, Part part, int position, String name) {
    /** The part of the owner that a comment describes. */
    public enum Part {
        OWNER,
        COLUMN,
        INDEX,
        CONSTRAINT
    }

    public static CommentTarget ofOwner(int id) {
        return new CommentTarget(id, Part.OWNER, 0, "");
    }

    public static CommentTarget ofColumn(int relationId, int position) {
        return new CommentTarget(relationId, Part.COLUMN, position, "");
    }

    public static CommentTarget ofIndex(int relationId, String name) {
        return new CommentTarget(relationId, Part.INDEX, 0, name);
    }

    public static CommentTarget ofConstraint(int ownerId, String name) {
        return new CommentTarget(ownerId, Part.CONSTRAINT, 0, name);
    }
}
