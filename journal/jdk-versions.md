# Supported JDK updates

**Problem.** Event loops and sessions are virtual threads, and the scripts accepted every JDK 25. Two faults of that release can stop a virtual thread for good.

| Fault | Trigger | Fixed in | Source |
|---|---|---|---|
| JDK-8369227, stuck parked | An untimed park right after a timed one, racing with an unpark and the timeout | 25.0.3 | Issue 1230 and pull request 1046 of `hardwood-hq/hardwood`: 2 hangs in 7 runs on 25+36, none in 10 on 25.0.4 |
| JDK-8373120, stuck blocked | Two consecutive timed `Object.wait` calls of which only the first is notified | 25.0.4 | Pull request 53 of `corretto/corretto-25`, and the JDK's regression test |

Neither was reproduced here; only 25.0.3 was available.

**Decision.** Refuse anything below 25.0.3: sessions alternate timed and untimed parks all the time. Accept 25.0.3: the product's only timed
`Object.wait`, in `ResponseBudget`, runs on platform threads. Libraries were not searched, so the manual recommends 25.0.4.

`bin/find-jdk.sh` skips an unsuitable JDK and looks for another. `NodeCommand` repeats the check, because a container or a service file can call `java` directly. `JdkCheckTest` gives both the same versions.
