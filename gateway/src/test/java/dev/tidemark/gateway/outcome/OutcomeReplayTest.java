package dev.tidemark.gateway.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OutcomeReplayTest {
    private static final long LOGIN_DIGEST = 0x1200;
    private static final long ROLE_MASK = 0x34;

    @Test
    void ignoresRoleOnlyForOutcomeThatListsNoUsers() {
        OutcomeSignature earlier = OutcomeSignature.create(new long[] {LOGIN_DIGEST}, null);
        assertThat(resolveDigest(earlier)).isEqualTo(LOGIN_DIGEST);
        assertThat(resolveDigest(earlier.withSubmitterHashes(Set.of(7)))).isEqualTo(LOGIN_DIGEST ^ ROLE_MASK);
    }

    private static long resolveDigest(OutcomeSignature signature) {
        Outcome outcome = new Outcome(
                new TransactionId.Request("a"),
                1,
                true,
                List.of(new StatementOutput(1, List.of(), false, 0)),
                0,
                signature);
        return new OutcomeReplay(outcome, OutcomeHorizon.INITIAL).resolveDigest(LOGIN_DIGEST ^ ROLE_MASK, ROLE_MASK);
    }
}
