# The loss of a sole master and of one of three tablet servers stops writes (open)

**Found by** a model that tested the operator's tools and wrote none of the code.

**How it shows.** The master is killed, and a tablet server 5 s later. Writes time out although each tablet has a majority.

**Cause.** With four machines, each server has three witnesses and needs two. It keeps a silent third one for 60 s
(`kShrinkDelay`), so that it can still start after a site-wide outage that one witness does not survive.

**Options, none implemented.**

- A smaller quorum can lose writes. The survivors cannot distinguish two crashes from a partition in halves, in which
  the other half could confirm the boot of a restored disk.
- Shrinking to two witnesses after 3 s only moves the outage: a start then needs both, and two crashes within 3 s remain.
- No command precedes these crashes, so nothing can wait or refuse instead, as the removal of a master could.

**Test.** `tests/known_bugs/scripts/catalog/sole_master_and_server_stop_writes.py`, an expected failure.
