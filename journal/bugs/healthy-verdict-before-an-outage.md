# The check passed, and the next failure stopped tablets

Found by an independent model tester, with five scripts.

| Script | Cause | Fix |
|---|---|---|
| `check_passes_with_dead_witness` | A dead witness counted until its server had failed to reach it for 3 s | Any listed witness that is not live is a finding |
| `drained_server_is_still_a_witness` | The drain waited only for replicas, and a draining witness counted | It is a finding, and the drain waits until no live server lists it |
| `healthy_before_new_machine_is_a_witness` | The count of known servers included former IDs | The list is compared with the best one, and the count is of addresses |
| `healthy_before_locations_are_restored` | The balancer waits 10 s after a server's return, and reported nothing until its first move | `CountConcentratedTablets` |
| `witnesses_ignore_new_locations` | A server with five witnesses read their locations every 10 minutes | It probes when an answer has another location or machine, and the verdict compares locations |

Two more commands said too early that a server could be stopped. `maintenance enter` did so while another voter or witness was down or in
maintenance mode, and `master remove` after a fixed 5 s. Both now read the lists too. See [the decision](../decisions/verdict-from-witness-lists.md).

**Review.** An independent model tester showed that the check then never passed with 18, 18 and 1 servers on three hosts. The verdict was right:
some servers kept five witnesses on one host, since their fixed sample of eight addresses lacked the third. The probes now cover up to six known
hosts, and the sample changes while two witnesses share a kernel. Above 128 servers, each knows only a part of the others, and may still miss such a host.

**Tests.** `HealthyVerdictTest.*` fails a machine or a location within 5 ms of the verdict, in simulated time.

**Cost.** A drain takes up to 2 s longer. After a location's return, the check fails for the balancer's delay of 10 s and the moves.
`maintenance enter` fails after its `--wait` for a second server that shares a tablet with the first. `WitnessStatus` has three more fields.
