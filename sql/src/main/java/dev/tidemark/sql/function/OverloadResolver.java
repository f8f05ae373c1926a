package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.function.Signature.Formal;
import dev.tidemark.sql.function.Signature.Polymorphism;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Chooses among overloads by the steps of PostgreSQL's function type resolution. */
final class OverloadResolver {
    private OverloadResolver() {}

    /** An overload that accepts the arguments, with the type for which its polymorphic parameters stand. */
    record Candidate(Signature signature, SqlType elementType) {
        /** Returns the type to which an argument of {@code argumentType} at {@code index} converts. */
        SqlType getParameterType(int index, SqlType argumentType) {
            Formal formal = signature.getParameter(index);
            if (formal.polymorphism() == Polymorphism.ANY) {
                return argumentType.equals(SqlType.UNKNOWN) ? SqlType.TEXT : argumentType;
            }
            return formal.instantiateType(elementType);
        }

        List<SqlType> getResultTypes() {
            return signature.results().stream()
                    .map(result -> result.instantiateType(elementType))
                    .toList();
        }
    }

    /** Returns the best overloads: none if nothing matches, and several if the call is ambiguous. */
    static List<Candidate> selectOverloads(List<Signature> signatures, List<SqlType> types) {
        List<Candidate> candidates = new ArrayList<>();
        for (Signature signature : signatures) {
            SqlType elementType =
                    signature.acceptsArgumentCount(types.size()) ? matchSignature(signature, types) : null;
            if (elementType != null) {
                candidates.add(new Candidate(signature, elementType));
            }
        }
        candidates = retainBest(candidates, candidate -> countMatches(candidate, types, SqlType::equals));
        candidates = retainBest(
                candidates,
                candidate -> countMatches(
                        candidate,
                        types,
                        (argument, parameter) -> argument.equals(parameter)
                                || (TypeCategory.isPreferred(parameter)
                                        && TypeCategory.getCategory(argument) == TypeCategory.getCategory(parameter))));
        for (int index = 0; index < types.size() && candidates.size() > 1; index++) {
            if (types.get(index).equals(SqlType.UNKNOWN)) {
                candidates = narrowByUnknown(candidates, index);
            }
        }
        List<SqlType> knownTypes = types.stream()
                .filter(type -> !type.equals(SqlType.UNKNOWN))
                .distinct()
                .toList();
        if (knownTypes.size() == 1) {
            List<SqlType> assumedTypes = Collections.nCopies(types.size(), knownTypes.getFirst());
            candidates = retainBest(
                    candidates, candidate -> matchSignature(candidate.signature(), assumedTypes) == null ? 0 : 1);
        }
        return candidates;
    }

    /** Returns the element type of the polymorphic parameters, or null if {@code signature} does not accept {@code types}. */
    private static @Nullable SqlType matchSignature(Signature signature, List<SqlType> types) {
        List<SqlType> elementTypes = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            SqlType type = types.get(index);
            Formal formal = signature.getParameter(index);
            boolean isAccepted = type.equals(SqlType.UNKNOWN)
                    || switch (formal.polymorphism()) {
                        case NONE -> CommonTypes.isImplicit(type, formal.type());
                        case ANY -> true;
                        case ANY_ELEMENT -> !type.isArray() && elementTypes.add(type);
                        case ANY_ENUM -> TypeCategory.getCategory(type) == TypeCategory.ENUM && elementTypes.add(type);
                        case ANY_ARRAY ->
                            TypeCategory.getCategory(type) == TypeCategory.ARRAY
                                    && elementTypes.add(Casts.getElementType(type));
                    };
            if (!isAccepted) {
                return null;
            }
        }
        SqlType common = CommonTypes.findCommonType(elementTypes);
        return SqlType.UNKNOWN.equals(common) ? SqlType.TEXT : common;
    }

    private static int countMatches(Candidate candidate, List<SqlType> types, BiPredicate<SqlType, SqlType> test) {
        int count = 0;
        for (int index = 0; index < types.size(); index++) {
            SqlType parameter = candidate.signature().getParameter(index).type();
            count += !parameter.equals(SqlType.UNKNOWN) && test.test(types.get(index), parameter) ? 1 : 0;
        }
        return count;
    }

    /** Prefers strings for an untyped argument, and else the preferred type if all candidates agree on a category. */
    private static List<Candidate> narrowByUnknown(List<Candidate> candidates, int index) {
        Function<Candidate, SqlType> getType =
                candidate -> candidate.signature().getParameter(index).type();
        List<Candidate> remaining = retainBest(
                candidates,
                candidate -> TypeCategory.getCategory(getType.apply(candidate)) == TypeCategory.STRING ? 1 : 0);
        boolean hasOneCategory = remaining.stream()
                        .map(getType)
                        .map(TypeCategory::getCategory)
                        .distinct()
                        .count()
                == 1;
        return hasOneCategory
                ? retainBest(remaining, candidate -> TypeCategory.isPreferred(getType.apply(candidate)) ? 1 : 0)
                : remaining;
    }

    private static List<Candidate> retainBest(List<Candidate> candidates, ToIntFunction<Candidate> scorer) {
        if (candidates.size() <= 1) {
            return candidates;
        }
        int bestScore = candidates.stream().mapToInt(scorer).max().orElseThrow();
        return candidates.stream()
                .filter(candidate -> scorer.applyAsInt(candidate) == bestScore)
                .toList();
    }
}
