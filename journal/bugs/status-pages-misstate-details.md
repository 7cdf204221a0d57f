# The status pages misstated five details

**Found by.** A model that used the pages in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A table with a dropped middle range showed one unbroken span | Ranges were merged by bucket count alone | They must also touch |
| After a master's restart, a dead server had 18 replicas and no tablets | The list came from its heartbeats | Without any, it comes from the catalog |
| A retired server made "6 of 7" live | It was counted | It is listed, but not counted |
| The search did not find a server's ID | It was not compared | It is |
| An interval of 100 minutes was "1.67 h" | Settings were rounded like estimates | They have the largest unit that divides them |

**Tests.** `test_table_page_shows_gaps_and_exact_intervals` and `test_server_that_a_restarted_master_has_not_heard_has_its_tablets`. The count of servers has none.
