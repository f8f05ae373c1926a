package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.SequenceOptions;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the clauses of sequences and identity columns. */
final class SequenceBuilder {
    private SequenceBuilder() {}

    static Definition.Identity buildIdentity(SqlParser.IdentityContext context) {
        return new Definition.Identity(context.ALWAYS() != null, false, buildOptions(context.sequenceOption(), true));
    }

    static SequenceOptions buildOptions(List<SqlParser.SequenceOptionContext> contexts, boolean isIdentity) {
        Map<SequenceOptions.Kind, OptionalLong> numbers = new EnumMap<>(SequenceOptions.Kind.class);
        Set<Integer> seenKeywords = new HashSet<>();
        SqlType type = null;
        Boolean cycles = null;
        List<String> ownerNames = null;
        QualifiedName name = null;
        for (SqlParser.SequenceOptionContext option : contexts) {
            int keyword = (option.NO() == null ? option.getStart() : option.getStop()).getType();
            if (!seenKeywords.add(keyword) || (isIdentity && (keyword == SqlLexer.AS || keyword == SqlLexer.OWNED))) {
                throw Tokens.createSyntaxError("conflicting or redundant options", option.getStart());
            }
            switch (keyword) {
                case SqlLexer.AS -> type = TypeBuilder.buildType(option.typeName());
                case SqlLexer.CYCLE -> cycles = option.NO() == null;
                case SqlLexer.OWNED -> ownerNames = buildOwnerNames(option.qualifiedName());
                case SqlLexer.SEQUENCE -> {
                    if (!isIdentity || !option.IDENTIFIER().getText().equalsIgnoreCase("name")) {
                        throw Tokens.createSyntaxError("invalid sequence option", option.getStart());
                    }
                    name = Tokens.getQualifiedName(option.qualifiedName());
                }
                default ->
                    numbers.put(
                            SequenceOptions.Kind.valueOf(SqlLexer.VOCABULARY.getSymbolicName(keyword)),
                            parseNumber(option.signedInteger()));
            }
        }
        return new SequenceOptions(numbers, type, cycles, ownerNames, name);
    }

    private static List<String> buildOwnerNames(SqlParser.QualifiedNameContext context) {
        List<String> names = Tokens.getNames(context.identifier());
        if (names.equals(List.of("none"))) {
            return List.of();
        }
        if (names.size() < 2 || names.size() > 3) {
            throw Tokens.createSyntaxError("invalid OWNED BY option", context.getStart());
        }
        return names;
    }

    static OptionalLong parseNumber(SqlParser.@Nullable SignedIntegerContext context) {
        return context == null
                ? OptionalLong.empty()
                : OptionalLong.of((Long) ValueFormats.parseText(context.getText(), SqlType.INT8, ZoneOffset.UTC));
    }
}
