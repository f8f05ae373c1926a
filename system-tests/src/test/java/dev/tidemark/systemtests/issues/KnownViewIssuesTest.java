package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs of materialized views. */
class KnownViewIssuesTest {
    private static final String SCAN_COUNTER = "tidemark_worker_rows_scanned_total";

    @Test
    void smallWritesToADeeplyNestedViewExamineFewRows() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                Connection client = cluster.connect()) {
            executeAll(client, """
                    create table events(id int not null,a bigint,b int,t text);
                    insert into events values (3,0,null,'');
                    create table items(id int primary key,a bigint,b int,t text);
                    insert into items values (0,null,null,''),(6,0,0,'b'),(3,null,3,''),(5,2,3,'a'),(7,4,4,'ab'),(1,1,2,'a');
                    create table labels(id int primary key,a bigint,b int,t text);
                    create index on labels(a,b);
                    insert into labels values
                        (0,4,1,'ab'),(1,1,0,'ab'),(6,2,0,''),(3,4,1,'ab'),(2,0,null,'b'),(7,4,0,'ab'),(4,3,null,null),(5,0,0,'b');
                    insert into labels select n,n,n,n::text from generate_series(100,25000) n;
                    create materialized view labeled_events as select x2.id c0,case when least(x3.b,nullif(x3.id,x2.id)) = x2.id
                        then x3.t else case when (x1.t > x3.t and not (x3.a is null)) then x3.t  end end c1 from events x1 right
                        join events x2 on x1.t < x2.t left join labels x3 on x1.t = x3.t;
                    create materialized view running_counts as select count(*) filter (where x4.c2 <> x9.id) over (order by x9.id)
                        c0 from (select x5.c1 c0,'b'::text c1,x5.c1 c2 from (select coalesce(x7.a,4) c0,count(*) over (partition
                        by x6.a order by x7.t desc) c1 from items x6 full join items x7 on x6.a=x7.b left join
                        generate_series(1,x7.b%4) with ordinality x8(p,q) on x6.b < x8.p) x5) x4 full join items x9 on x4.c2=x9.id
                        where x4.c1 <= all (select min('b'::text) c0 from ((select sum(distinct (x11.c0)::int) c0,x9.b c1 from
                        labeled_events x11 where x11.c0 = x4.c2 group by x11.c0 having count(*) = 1) except all (select distinct
                        on (1) x12.c0 c0,x13.b c1 from labeled_events x12 right join labels x13 on x12.c0 = x13.b where (x4.c2 is
                        not distinct from x13.id or x13.a = 4) order by 1 nulls first,2 desc)) x10 where x10.c1 = x9.a having 4+0
                        > 4);""".split(";"));
            // A read evaluates the definition until the hidden tables are built.
            Thread.sleep(Duration.ofSeconds(2));
            assertThat(readLong(client, "SELECT count(*) FROM running_counts")).isEqualTo(12);
            double earlierCount = sumCounter(cluster, SCAN_COUNTER);
            executeAll(client, """
                    insert into events values (5,1,3,'');
                    update events set b=2,t='a' where id=1;
                    update items set b=1,t='b' where a=2;
                    insert into events values (7,1,4,'b');
                    insert into events values (7,3,1,'ab');
                    delete from items where id=0;""".split(";"));
            readLong(client, "SELECT count(*) FROM running_counts");
            // The maintainers follow meanwhile.
            Thread.sleep(Duration.ofSeconds(5));

            allowFailure(
                    "K154",
                    () -> assertThat(sumCounter(cluster, SCAN_COUNTER) - earlierCount)
                            .as("rows examined, of about 25,000")
                            .isLessThan(500_000));
        }
    }
}
