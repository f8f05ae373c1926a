package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.SPI;

/**
 * Replaces JRaft's RPC layer through its service loader. JRaft has one factory per process, so each replica's client
 * arrives with its {@link RaftNodeOptions}, and several replicas can share a process.
 */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
    private record ClientHolder(RpcClient client) implements ConfigHelper<RpcClient> {
        @Override
        public void config(RpcClient instance) {}
    }

    @Override
    public ConfigHelper<RpcClient> defaultJRaftClientConfigHelper(RpcOptions options) {
        return new ClientHolder(((RaftNodeOptions) options).getRpcClient());
    }

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return ((ClientHolder) helper).client();
    }

    @Override
    public RpcServer createRpcServer(com.alipay.sofa.jraft.util.Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("RaftRpcServer passes requests to the node directly");
    }

    /** Does nothing, because {@link RaftMessage} knows the parser of each message. */
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}
}
