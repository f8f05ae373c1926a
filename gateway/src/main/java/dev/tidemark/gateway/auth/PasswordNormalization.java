package dev.tidemark.gateway.auth;

import com.ongres.scram.common.StringPreparation;
import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The variants of SASLprep that clients apply to a password. Each uses a password that it rejects unchanged. */
final class PasswordNormalization {
    private PasswordNormalization() {}

    /** Returns the form of libpq, and that of pgJDBC if it differs. */
    static List<String> listForms(String password) {
        String libpqForm = normalizeLikeLibpq(password);
        // The library of pgJDBC fails on a password of which nothing remains.
        return password.codePoints().allMatch(Tables::mapToNothing)
                ? List.of(libpqForm)
                : Stream.of(
                                libpqForm,
                                new String(StringPreparation.POSTGRESQL_PREPARATION.normalize(password.toCharArray())))
                        .distinct()
                        .toList();
    }

    /** libpq maps U+200B to a space instead of removing it, and validates the characters before it normalizes them. */
    private static String normalizeLikeLibpq(String password) {
        int[] mapped = password.codePoints()
                .map(codePoint -> Tables.prohibitionNonAsciiSpace(codePoint) ? ' ' : codePoint)
                .filter(codePoint -> !Tables.mapToNothing(codePoint))
                .toArray();
        return mapped.length > 0
                        && Arrays.stream(mapped).noneMatch(PasswordNormalization::isProhibited)
                        && hasValidDirection(mapped)
                ? Normalizer.normalize(new String(mapped, 0, mapped.length), Normalizer.Form.NFKC)
                : password;
    }

    private static boolean hasValidDirection(int[] codePoints) {
        return Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyRorAL)
                || (Tables.bidirectionalPropertyRorAL(codePoints[0])
                        && Tables.bidirectionalPropertyRorAL(codePoints[codePoints.length - 1])
                        && Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyL));
    }

    private static boolean isProhibited(int codePoint) {
        return Tables.unassignedCodePoints(codePoint)
                || Tables.prohibitionAsciiControl(codePoint)
                || Tables.prohibitionNonAsciiControl(codePoint)
                || Tables.prohibitionPrivateUse(codePoint)
                || Tables.prohibitionNonCharacterCodePoints(codePoint)
                || Tables.prohibitionSurrogateCodes(codePoint)
                || Tables.prohibitionInappropriatePlainText(codePoint)
                || Tables.prohibitionInappropriateCanonicalRepresentation(codePoint)
                || Tables.prohibitionChangeDisplayProperties(codePoint)
                || Tables.prohibitionTaggingCharacters(codePoint);
    }
}
