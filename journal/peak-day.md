# The peak day on separate machines

## First run: questions

One machine cannot send the peak day: the generator alone would take all of its 32 cores. So these questions need separate machines:

1. At what fraction of the peak day, in three zones with TLS, is the latency goal lost?
2. What limits it: the leader's threads or network, the workers' fan-out, the gateways, the generators or the network itself?
3. What does the loss of the leader's zone do at that load?

The smallest cluster that answers them has the target's 24 gateways and workers and 3 log replicas, because the fan-out and the leader's packets depend on that number, and 12 generators.
A fifth of the rows loads in a fifth of the time, and changes none of the three.
