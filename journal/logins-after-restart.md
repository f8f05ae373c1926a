# Logins after a restart

## Problem

After a restart all clients connect at once. With TLS, 2,500 logins stalled the existing sessions of 0.4.0 for seconds. The goal was 15 s for all logins on four cores
and cold code, with a p99 of 50 ms for the others. `workload run logins` measures it: 12 sessions send 200 UPDATEs/s, and after 15 s all 2,500 logins start.

## Cause

Each step of a login runs on an event loop. The clients answer in bursts, so a loop had hundreds of steps in its queue, and an UPDATE passes several loops.
Half of the CPU time in that period is the JIT compiler's: 30 of 60 s.

## Options

| Option | Result |
|---|---|
| BoringSSL through netty-tcnative, alone | On a busy machine, one run each: the others' p99 fell from 4.8 to 2.3 s. Kept |
| Answer SSLRequest only when it is a login's turn | Not built: pgJDBC waits 5 s for that byte |
| A semaphore around the whole login | Not built: a distant or slow client would hold its permit while it computes or waits |
| **A queue of input for each loop** (`LoginQueue`) | One step at a time, the oldest connection first, and a pause in proportion to the loop's work since the step was due. A step at least every 10 ms keeps logins going under overload |
| The JDK's AOT cache | See below |

The login timeout now starts with the handshake, and a connection that closes in the queue costs none. pgJDBC applies `connectTimeout`, 10 s by default, to the TLS handshake.
The first version of the benchmark used the 3 s of the other workloads, and so lost most logins.

## Measurements

Three nodes on four cores of a quiet 32-vCPU machine, without steal, and the client on 16 others. The variants alternated. The old build is a development version of 0.5.0 with the login code of 0.4.0.

| | Start of the cluster, s | Its CPU time, s | All logins, s | Others' p50, ms | Their p99 |
|---|---|---|---|---|---|
| Old | 9.2, 9.2, 10.2 | 24.8, 25.5, 28.9 | 7.1, 6.7, 7.5 | 41, 39, 43 | 371, 326, 401 |
| BoringSSL and the queue, with a pause as long as the step | 9.4, 9.0, 9.3 | 26.8, 24.1, 24.9 | 5.8, 5.0, 5.1 | 11, 10, 10 | 59, 53, 68 |
| That, and the AOT cache | 8.6, 7.9, 8.1 | 22.1, 20.4, 21.9 | 5.9, 5.4, 5.7 | 11, 10, 11 | 71, 64, 61 |

The logins had time to spare, so the pause is now twice the step. With that, b39bb77a took 6.6, 7.6 and 7.5 s, and the others had a p99 of 54, 54 and 49 ms, without steal.
A pause of three times the step took 9.0, 8.3 and 10.7 s on another host, with p99s of 70, 62 and 77 ms, and was dropped. So the logins no longer make that tail. It is probably the JIT compiler, which takes two of the four cores; a lower priority for it was not tried.

## The AOT cache

It shortens a start by a second, and does not help the logins, although its training includes them: JDK 25 stores classes and profiles, but no compiled code.
It is valid only for the JDK build and the jars that created it, so `bin/create-aot-cache` runs at the installation, and the archive does not contain it. Creating it
when a node first starts would add a minute to each node's absence in a rolling upgrade.
