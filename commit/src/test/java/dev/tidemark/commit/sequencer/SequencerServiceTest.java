package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class SequencerServiceTest {
    @Test
    void refusesOnlyAGatewayWhoseFirstTermPrecedesAnOverride() {
        Transport unusedTransport = Reflection.newProxy(Transport.class, (_, method, _) -> {
            throw new UnsupportedOperationException(method.getName());
        });
        try (SequencerService service =
                new SequencerService(new SequencerOptions(1 << 20, 1), unusedTransport, new SimpleMeterRegistry())) {
            service.startLeading(OverrideTerms.GAP + 5, service.getState().lastTimestamp());
            SequencerRequest request = new SequencerRequest.OpenStage(1);

            assertThat(service.submitGatewayRequest(new SequencerProtocol.GatewayRequest(3, request)))
                    .isCompletedExceptionally();
            assertThat(service.submitGatewayRequest(
                            new SequencerProtocol.GatewayRequest(OverrideTerms.GAP + 4, request)))
                    .isNotDone();
        }
    }
}
