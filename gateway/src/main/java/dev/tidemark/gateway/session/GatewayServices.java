package dev.tidemark.gateway.session;

import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionDirectory;
import dev.tidemark.gateway.monitor.SessionRegistry;
import dev.tidemark.gateway.monitor.SystemRelations;
import dev.tidemark.gateway.plan.PlanCache;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** What the sessions of one gateway share. */
public record GatewayServices(
        Coordinator coordinator,
        PlanCache planCache,
        Admission admission,
        SessionRegistry registry,
        SessionDirectory directory,
        SystemRelations systemRelations,
        GatewayMetrics metrics,
        UserDirectory users,
        SlotClient slots,
        @Nullable SslContext tlsContext) {}
