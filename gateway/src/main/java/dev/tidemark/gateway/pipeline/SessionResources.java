package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionDirectory;
import dev.tidemark.gateway.monitor.StatementStatistics;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.statement.SessionSequences;
import dev.tidemark.gateway.wire.MessageWriter;
import java.util.List;
import java.util.function.BiFunction;

/**
 * What the transactions of one session run with.
 *
 * @param systemRelations computes the rows of a system relation from its name and arguments
 */
public record SessionResources(
        Coordinator coordinator,
        Admission admission,
        MemoryAccount memory,
        WorkAccount work,
        SessionSettings settings,
        SessionCatalog catalog,
        SessionLocks locks,
        SessionSequences sequences,
        SessionActivity activity,
        MessageWriter writer,
        GatewayMetrics metrics,
        StatementStatistics statistics,
        SessionDirectory directory,
        BiFunction<String, Row, List<Row>> systemRelations) {
    /** Sends a notice or warning, unless {@code client_min_messages} suppresses it. */
    public void sendNotice(MessageWriter.Severity severity, SqlError notice) {
        String minimum = settings.getValues().getValue(Setting.CLIENT_MIN_MESSAGES);
        if (!minimum.equals("error") && !(minimum.equals("warning") && severity == MessageWriter.Severity.NOTICE)) {
            writer.writeDiagnostic(severity, notice);
        }
    }
}
