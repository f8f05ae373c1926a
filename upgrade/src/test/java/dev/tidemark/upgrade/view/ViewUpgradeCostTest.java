package dev.tidemark.upgrade.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.sql.statement.PlannerFixture;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work of the upgrade of views. */
class ViewUpgradeCostTest {
    /** The allocated bytes stand for the number of times that the text is bound. */
    @Test
    void oneRenameDoesNotMultiplyTheWorkForAViewOfWideTables() {
        long bytesWithoutRename = measureUpgradeBytes("ALTER TABLE t0 ADD spare int");
        long bytesWithRename = measureUpgradeBytes("ALTER TABLE t0 RENAME c1 TO renamed");

        assertThat(bytesWithRename).isLessThan(3 * bytesWithoutRename);
    }

    /** The stored plan has {@code abs} where the text has {@code -}, so that no reading is exact. */
    private static long measureUpgradeBytes(String ddl) {
        String columns =
                IntStream.range(1, 12).mapToObj(index -> ", c" + index + " int").collect(Collectors.joining());
        String tables = IntStream.range(0, 4)
                .mapToObj(index -> "CREATE TABLE t" + index + " (id int PRIMARY KEY" + columns + ");")
                .collect(Collectors.joining());
        PlannerFixture fixture = ViewUpgradeFixture.createViews(tables, """
                SELECT abs(t0.c1) AS a, t1.c2, t2.c3, t3.c4 FROM t0 JOIN t1 ON t1.id = t0.c5 JOIN t2 ON t2.id = t1.c6 JOIN t3 ON t3.id = t2.c7
                WHERE t0.c8 > t3.c9""");
        fixture.applyDdl(ddl);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        ViewUpgradeFixture.upgrade(fixture, text -> ViewUpgradeFixture.requireReplanning(text.replace("abs(", "-(")));
        return threads.getCurrentThreadAllocatedBytes() - initialBytes;
    }
}
