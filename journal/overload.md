# Overload and failover on a cluster

## Method

`freight` with 6 million shipments on a quiet 32-vCPU EPYC machine: six nodes with a gateway and a worker, three log nodes, three zones, and the generator. Rates are means over
the measured seconds, and latencies the median of each second's percentile. Each row is one run unless it lists more.
