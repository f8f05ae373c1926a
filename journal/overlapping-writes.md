# Large writes of the same rows

## Problem

Each staged commit invalidates the staged rows of every other write of the same rows, which stages a retraction and a new version of each.
Eight simultaneous UPDATEs of the same 100,000 rows sent 2,060 chunks, where 210 suffice. Even in sequence they sent 600 to 680,
because a gateway evaluates at the last timestamp that it knows, which often precedes the previous commit through another gateway.

The roofline is one scan and one staging per statement: the serial time.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Scan again when a catch-up turns out large | Every statement has then staged twice |
| Large writes of one table take turns | That is a table lock |
| Compare samples of the keys in the chunks | Two identical statements start with different partitions, so the samples meet only after a page of each, which is half of such a statement |
| Compare the first rows of one statement with the WHERE clause of the other | Chosen. It works at the first 32 updates, and the sequencer only stores the claims |

A statement with a join has no clause to compare. It overlaps another only if plan and parameters are equal, or if the other's clause
selects its rows.

## Figures

Eight sessions on three gateways, 100,000 of 300,000 rows each; three alternating runs on four cores of a shared machine with a load average
near 60. The earlier build also lacks other changes of that hour, so the chunks are the figure to trust.

| | Chunks, in sequence | Chunks, at once | Seconds, in sequence | Seconds, at once |
|---|---|---|---|---|
| Before | 675, 672, 608 | 2,058, 2,062, 2,057 | 11.0, 9.7, 7.9 | 32.4, 27.5, 26.1 |
| Claims of running writes only (two runs, not alternated) | 414, 615 | 278, 412 | 9.6, 12.2 | 7.9, 8.8 |
| Also claims that committed after the snapshot | 215, 210, 208 | 215, 216, 228 | 4.6, 4.0, 4.0 | 5.0, 4.3, 4.6 |
| The same, with ranges that shift by 20,000 rows | 211, 214, 207 | 215, 217, 211 | 4.0, 4.5, 4.5 | 4.7, 4.2, 4.1 |

## What failed

- Claims were first ordered by stage id. An older stage can claim later, and then neither waited. They are now ordered by arrival.
- Two sweeps that sleep for 20 s waited for each other, which gains nothing. Statements with `pg_sleep` now take no part.

## The window and the throttle

A stage kept six chunks in flight, which is 1.5 MB per commit latency, and the throttle began at 3 ms, below the idle latency of a network
with a round trip of 3 ms. The window now covers 500 MB/s at the least latency of the stage's chunks, and the throttle begins at 1.5 times
the least latency of small commits. Neither change was measured on such a network.

## Rules and constants at b39bb77a

Large writes of the same rows run one after the other, because each commit would make the others stage all those rows again. When an
UPDATE or DELETE that is a transaction by itself starts staging, it compares itself with the older ones on its table, and with those that committed after its snapshot. It overlaps one if
the two have the same plan and parameters, or if the WHERE clause of one selects most of the other's first rows. It then stops, waits
for those, and scans afterwards. This is no lock: it does not wait for a write that has staged nothing for 3 s, or for more than 10 s without one of
them ending. Small writes, COPY, open transactions and statements with `pg_sleep` neither wait nor make others wait.

A staged commit also forces a long catch-up on every other large statement that reads its table. After its first mismatch, a staged statement therefore
reserves the tables that it reads against younger staged commits. Small commits never wait for that.

A statement with a join or new keys may also need a reservation of a whole table, and those take at most 5% of the time.
If such statements arrive faster than that allows, they queue.
