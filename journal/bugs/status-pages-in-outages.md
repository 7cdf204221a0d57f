# The status pages misled during outages and rebalancing

Found by a model that used them in a browser and wrote none of the code. The tests are in `test_status_pages.py`. The earlier
ones only searched for texts, so a repeated text passed.

| Symptom | Cause | Fix |
|---|---|---|
| 31 copies of a next step after 20 s | Nodes without a key all counted as kept, and only one was reused | They have keys, and a duplicate key is removed |
| 301 point reads per second for 100 | A client's questions for the followers' terms counted | They do not |
| A tablet had its table's rates | Requests were counted only by table | Each part counts for its tablet, at two hash lookups |
| A row count silently lacked unavailable tablets | Only leaders report rows | Servers report how many tablets they counted |
| A follower had no verdict | Only the leader assesses tablets | It fetches the leader's status, at most once per second |
| A dead master's page led nowhere | | It links to the other masters. Probing them would need cross-origin requests. |

## Rebalancing

A fourth server joined three with 2,000 tablets, and the page was read about ten times per second for the 9 s of moves.

| | "Rebalancing" | "Unavailable" | Remaining work |
|---|---|---|---|
| Before | 21 samples; mostly "Healthy" | 5 samples | Only the running moves |
| After | 95 samples | None | 1,111 moves when 1,079 remained |

**Clients did not wait.** Before the change, a get and an upsert of 200 random keys took at most 76 ms together, against 28 ms
before the moves. A transfer of leadership is reported in two servers' heartbeats, up to 500 ms apart. A tablet whose leader has
reported stepping down, and which has a live majority, is now "changing its leader" for one liveness timeout. Cost: a real outage of
that kind is reported that much later. Reusing the condition of a move was rejected, because it would count the tablet's bytes.

**Remaining work.** The balancer plans a few moves at a time, and small ones ended between two samples. It now estimates the rest
from the servers' replica counts, and counts as active until a round finds no move. Planning all moves ahead would be exact, but
costs a placement per move. Limit: moves for disk space, for locations or for one table's balance are not in the estimate.
