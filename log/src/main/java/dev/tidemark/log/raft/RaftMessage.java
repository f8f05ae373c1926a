package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.core.Bytes;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A JRaft request or response on the wire. It is serialized at once, because JRaft reuses a request's buffer after a
 * timeout, when the transport may not have sent it yet.
 */
record RaftMessage(Kind kind, Bytes body) {
    static final Endpoint<RaftMessage, RaftMessage> ENDPOINT =
            Endpoint.of("log.raft", Lane.CONTROL, RaftMessage.class, RaftMessage.class);
    static final Endpoint<RaftMessage, RaftMessage> REPLICATION_ENDPOINT = ENDPOINT.withLane(Lane.REPLICATION);

    enum Kind {
        APPEND_REQUEST(AppendEntriesRequest.getDefaultInstance()),
        APPEND_RESPONSE(AppendEntriesResponse.getDefaultInstance()),
        VOTE_REQUEST(RequestVoteRequest.getDefaultInstance()),
        VOTE_RESPONSE(RequestVoteResponse.getDefaultInstance()),
        SNAPSHOT_REQUEST(InstallSnapshotRequest.getDefaultInstance()),
        SNAPSHOT_RESPONSE(InstallSnapshotResponse.getDefaultInstance()),
        TIMEOUT_NOW_REQUEST(TimeoutNowRequest.getDefaultInstance()),
        TIMEOUT_NOW_RESPONSE(TimeoutNowResponse.getDefaultInstance()),
        ERROR(ErrorResponse.getDefaultInstance());

        private static final Map<Class<?>, Kind> KINDS_BY_TYPE =
                Stream.of(values()).collect(Collectors.toMap(kind -> kind.prototype.getClass(), kind -> kind));

        private final Message prototype;

        Kind(Message prototype) {
            this.prototype = prototype;
        }
    }

    static RaftMessage encodeMessage(Message message) {
        return new RaftMessage(
                Objects.requireNonNull(Kind.KINDS_BY_TYPE.get(message.getClass())), Bytes.wrap(message.toByteArray()));
    }

    /** Parses the message without copying its entries. */
    Message decodeMessage() {
        CodedInputStream input =
                UnsafeByteOperations.unsafeWrap(body.getArray()).newCodedInput();
        input.enableAliasing(true);
        try {
            return kind.prototype.getParserForType().parseFrom(input);
        } catch (InvalidProtocolBufferException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
