package dev.tidemark.systemtests.clients;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.PersistenceException;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.exception.ConstraintViolationException;
import org.hibernate.jpa.HibernatePersistenceConfiguration;
import org.hibernate.tool.schema.Action;
import org.hibernate.tool.schema.spi.SchemaManagementException;
import org.hibernate.type.SqlTypes;

/** Hibernate, which validates its entities against the schema at every start. */
final class HibernateFramework extends JavaFramework {
    @Entity(name = "Shipment")
    @Table(name = "shipments")
    static class Shipment {
        @Id
        long id;

        @Column(name = "truck_id")
        long truckId;

        @Column(name = "depot_id")
        int depotId;

        Integer dock;
        String status;
        BigDecimal weight;
        Instant eta;

        @JdbcTypeCode(SqlTypes.JSON)
        Map<String, Boolean> details;

        @Version
        long version;
    }

    @Entity(name = "Reroute")
    @Table(name = "reroutes")
    static class Reroute {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Long id;

        @Column(name = "shipment_id")
        long shipmentId;

        @Column(name = "from_depot_id")
        int fromDepotId;

        @Column(name = "to_depot_id")
        int toDepotId;
    }

    /** Its {@code name} has another type in the schema. */
    @Entity(name = "MismatchedDepot")
    @Table(name = "depots")
    static class MismatchedDepot {
        @Id
        int id;

        long name;
    }

    @Override
    public String describeSchema(String url) {
        try (SessionFactory _ = createFactory(url, MismatchedDepot.class)) {
            throw new AssertionError("validation accepted MismatchedDepot");
        } catch (RuntimeException failure) {
            if (Throwables.getRootCause(failure) instanceof SchemaManagementException mismatch) {
                return mismatch.getMessage();
            }
            throw failure;
        }
    }

    @Override
    public String useFeatures(String url) {
        List<Object> results = new ArrayList<>();
        try (SessionFactory factory = createFactory(url, Shipment.class, Reroute.class)) {
            factory.inTransaction(session -> {
                session.find(Shipment.class, 1L, LockModeType.PESSIMISTIC_WRITE).details = Map.of("fragile", false);
                session.remove(session.find(Shipment.class, 40L));
                results.add(
                        session.createMutationQuery("update versioned Shipment set dock = dock + 1 where truckId = 2")
                                .executeUpdate());
                results.add(session.createSelectionQuery(
                                "select id from Shipment where year(eta) = 2027 order by weight desc", Long.class)
                        .setFirstResult(2)
                        .setMaxResults(3)
                        .getResultList());
            });
            try {
                factory.inTransaction(session -> session.find(Shipment.class, 2L).dock = 0);
            } catch (RuntimeException failure) {
                Iterables.filter(Throwables.getCausalChain(failure), ConstraintViolationException.class)
                        .forEach(violation -> results.add(violation.getConstraintName()));
            }
            results.add(factory.fromTransaction(session -> session.find(Shipment.class, 1L).details));
        }
        return results.toString();
    }

    @Override
    Class<? extends RuntimeException> getConflictClass() {
        return PersistenceException.class;
    }

    @Override
    void attemptReroute(String url, LongToIntFunction docks, Runnable afterRead) {
        try (SessionFactory factory = createFactory(url, Shipment.class, Reroute.class)) {
            factory.inTransaction(session -> {
                List<Shipment> shipments = session.createSelectionQuery(
                                "from Shipment where truckId = :truck order by id", Shipment.class)
                        .setParameter("truck", TRUCK_ID)
                        .getResultList();
                afterRead.run();
                for (Shipment shipment : shipments) {
                    Reroute reroute = new Reroute();
                    reroute.shipmentId = shipment.id;
                    reroute.fromDepotId = shipment.depotId;
                    reroute.toDepotId = TARGET_DEPOT_ID;
                    session.persist(reroute);
                    shipment.depotId = TARGET_DEPOT_ID;
                    shipment.dock = docks.applyAsInt(shipment.id);
                }
            });
        }
    }

    private static SessionFactory createFactory(String url, Class<?>... entities) {
        return new HibernatePersistenceConfiguration("freight")
                .managedClasses(entities)
                .jdbcUrl(url)
                .schemaToolingAction(Action.VALIDATE)
                .createEntityManagerFactory();
    }
}
