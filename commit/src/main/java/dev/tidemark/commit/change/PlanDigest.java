package dev.tidemark.commit.change;

import com.google.common.hash.Hashing;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.Bytes;

/** The first 128 bits of the SHA-256 hash of an encoded plan, which stand for that plan in commit requests. */
public record PlanDigest(long high, long low) {
    static PlanDigest compute(Bytes encodedPlan) {
        ByteReader hash = new ByteReader(
                Hashing.sha256().hashBytes(encodedPlan.getArray()).asBytes());
        return new PlanDigest(hash.readFixedLong(), hash.readFixedLong());
    }
}
