# Contradictions in the manual of 0.3.0

A review of the promises, by a model, found 13 places where two pages disagreed. Each was read again for 0.4.0.

| Subject | Resolution |
|---|---|
| 40001 "wrote nothing", in a partly committed split pipeline | `retries.md` says that it applies to the transaction that failed |
| A purged id read `not_committed` and ran again | Fixed for purges by 0.4.0. Ids that earlier releases discarded remain: [K30](bug-k30-purged-id-commits-twice.md) |
| Two meanings of 55000 | `retries.md` gives both; neither writes anything |
| What to send after TM004 | Both pages: look the id up, and send only the rest under a new id |
| A read-only transaction never aborts | Reads survive a dropped index (K80). `promises.md` names the exception that remains, a reassigned name, so its sentence is narrower |
| COMMIT validates every error | `promises.md` says "data error", which is narrower: a timeout cannot be validated |
| No error on other gateways when a node fails | Fixed for FOR UPDATE (K82). 40003 remains where the outcome cannot be read at all |
| SIGTERM and running statements | Both pages: 5 s, then they are cancelled |
| Every limit refuses | `limits.md` names the two that do not |
| Which definitions a view may have | `views.md` lists all exceptions |
| A slow subscriber delays only itself | `views.md` says that it is disconnected if others wait for it |
| The server resolves an atomic pipeline's conflicts | `transactions.md` names the 40001 of a statement that cannot catch up |
| The examples' retry loops | They treat TM001 as committed, and do not retry 53200 |
